# One isolated etcd member kept the NOSPACE alarm for the whole cluster

Status: fixed

An independent tester (a model) blocked one follower's peer port while the database was nearly full. Nothing was published afterwards.

**Cause.** The alarm was disarmed only when every member that answered had shrunk. The isolated member answered, but saw no compaction.

**Fix.** A member without a leader is left out, like one that does not answer.

**Cost.** Its return can raise the alarm once more, until it has shrunk too.

**Test.** `test_member_without_a_leader_does_not_keep_the_space_alarm` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
