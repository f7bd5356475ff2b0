# A restore that changed its coordinator dropped releases

Status: fixed

Found by an independent tester (a model).

**Cause.** Models were looked for only on the local disk.

**Fix.** They are read from any coordinator, and are missing only if all confirm that.

**Cost and limits.** A restore reads each released model again.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_restore_keeps_releases_at_a_coordinator_that_missed_the_uploads`.
