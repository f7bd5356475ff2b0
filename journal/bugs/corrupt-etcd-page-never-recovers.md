# With etcd 3.5, a member with a damaged page crashed at every start

Status: fixed

An independent tester (a model) zeroed one page of a database, and also emptied a log.

**Cause.** The list of messages that show damage was collected with etcd 3.4.16.

**Fix.** The list has those of 3.5, and any runtime error whose first frame is in bbolt, mvcc or wal counts too. The data is still
deleted only after a quorum of the others has committed the member's removal.

**Cost.** None.

**Test.** `test_member_with_damaged_file_rejoins` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
