# A hung disk on the leader stopped all publishing

Status: fixed

An independent tester (a model) froze the leader's file system. After six more versions nothing was published, and the node stayed
leader and ready.

**Cause.** Blocked writes filled the default executor, while heartbeats went through the other etcd members. No probe had a
timeout.

**Fix.** A thread of its own writes and syncs one byte every second. If that takes 5 node timeouts, the node stops its heartbeats
and refuses requests until the write ends, so the others treat it as crashed.

**Cost.** One fsync per second. A disk that is only that slow is out of service too.

**Test.** `test_leader_with_a_hung_disk_is_replaced_and_returns` in `tests/integration/coordinator/test_coordinator_disks.py`.
