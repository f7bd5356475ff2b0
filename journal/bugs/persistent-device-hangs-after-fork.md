# `PersistentDevice` hung after its training function had forked a worker

Status: fixed

An independent tester (a model) found it with a `DataLoader` that has persistent workers. The worker inherited the descriptor of the `flock`, and so kept the lock.

Unlocking explicitly would not help after a kill of the parent. The device now takes a record lock, which a child does not inherit, and excludes its own tasks in memory. That lock does not exclude a process of release 0.5.0 in the same directory.

Test: `test_forked_worker_does_not_keep_the_lock` in `tests/integration/client/test_persistent_device.py`.
