# A coordinator on a copy of another's disk never rejoined

Status: fixed

An independent tester (a model) replaced a lost disk by a snapshot of another coordinator's. The member never voted, while `node list` showed `ready`.

**Cause.** `state.json` did not name its coordinator, and a heartbeat's readiness ignored the etcd member.

**Fix.** The file names it, and another's disk counts as empty. A coordinator is ready only while its member votes.

**Cost.** None.

**Test.** `test_copy_of_another_members_disk_rejoins` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
