# One full disk made every restore fail

Status: fixed

Found by an independent tester (a model).

**Cause.** Each blob had to reach every running coordinator.

**Fix.** Those that report too little space are omitted, and the rest must be a majority.

**Cost and limits.** None known.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_restore_omits_a_coordinator_with_a_full_disk`.
