# One damaged sum made a whole backup unrestorable

Status: fixed

Found by an independent tester (a model).

**Cause.** The restore required every retained blob.

**Fix.** It checks each blob first, restores the intact ones, names the rest and exits with 1. Sums before a
damaged one stay only in the backup. A second tester (a model) found that the message omitted those, and that the
pin of a damaged model remained; both are fixed.

**Cost and limits.** A restore reads each blob twice. This was not measured.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_damaged_sum_is_named_and_the_job_is_restored`.
