# A command that failed after fencing a round's shards left it unable to commit

Status: fixed

**Found by** an independent tester (a model), by reading. The virtual clock reproduced it. Release 0.6.0 has the same code.

**How it showed.** No upload got a receipt until the round's deadline. The round then had only the updates that were committed before.

**Cause.** A change that ends an open round, such as a rollback, deletes the key that every shard commit compares if it has lost three races against busy shards.
Nothing restored that key if the change then failed and was not repeated, as after a crash of its coordinator.

**Fix.** The leader reads the key of an open round in which no shard has committed for five node timeouts, and again at that interval. It restores a missing one.
A change that is merely late compares that the key is still absent, so it never stores outdated counts.

**Cost.** One read of etcd per 10 s in which a round gets no update. The key is in no snapshot, so the round still stalls for up to about that long.

**Test.** `tests/state_machine/test_shard_fence.py`.
