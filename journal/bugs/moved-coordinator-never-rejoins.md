# A coordinator that moved with its data never rejoined after minutes of downtime

Status: fixed

An independent tester (a model) followed the runbook's move, with no fault.

**Cause.** The member corrected its peer URL only after it had caught up. That needed a snapshot, which etcd's leader sent to the old URL.

**Fix.** A member that does not vote after one node timeout corrects its URL through the other members.

**Cost.** None.

**Test.** `test_moved_member_that_needs_a_snapshot_keeps_its_data` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
