# Of two overlapping backups, the older replaced the newer

Status: fixed

Found by an independent tester (a model).

**Cause.** The job was read before the lock was taken.

**Fix.** It is read under the lock.

**Cost and limits.** None known.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_backup_that_waits_for_the_lock_saves_the_current_job`.
