# A test's cluster is not ready in time in a new checkout

Status: fixed

Three developers (models) saw `test_restore_into_release_0_4_serves_the_named_release` fail once each on two cores: its cluster was not ready after 120 s. It passed when repeated.

**Cause.** A new checkout has no Numba cache, neither for its own source nor for an extracted release. Each of a cluster's six nodes compiled its kernels before it became ready.
Alone, the test took 71 s. Beside a second worker that started the current source, both clusters missed the timeout, although etcd had a leader within seconds.

**Fix.** The cluster fixtures and `run_release` first compile each source in one process, under a lock. With empty caches, the same two tests then passed in 96 s. No limit has changed.

**Cost.** A test run starts one more process per source. The nodes of `rookfl cluster up` still each compile at their first start.

**Test.** Delete `build/releases` and all `*.nb[ic]` in `src`, and run `pytest -n 2 tests/integration/cluster/backup/test_damaged_backups.py -k "release_0_4 or damaged_sum"` on two cores.
