# A second restore reused version numbers that the cluster knew

Status: fixed

Found by an independent tester (a model).

**Cause.** Only a private job kept its lineage across a restore.

**Fix.** Every restored job stores `lineage_digest`, and a tombstone keeps the last versions of 64 earlier
lineages.

**Cost and limits.** Two new stored fields.

**Test.** `tests/integration/test_damaged_backups.py::test_second_restore_of_a_plain_job_reuses_no_version`.
