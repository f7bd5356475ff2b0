# A disk that reverted under a running coordinator kept its vote

Status: fixed

An independent tester (a model) reverted the `etcd` directory of one coordinator and crashed only its etcd. The member formed a majority
with a lagging follower, `latest` fell from 2 to 1, and version 2 was published again.

**Cause.** The supervisor read its counter once per process, and then wrote the cached value over the evidence.

**Fix.** It reads `state.json` before each write and each start of etcd. Its own memory is then one more witness.

**Cost.** One small read every 0.5 s.

**Test.** `test_disk_that_reverts_under_a_running_supervisor_rejoins` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
