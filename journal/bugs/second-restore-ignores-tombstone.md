# A second restore reused version numbers that the cluster knew

Status: fixed

Found by an independent tester (a model).

**Cause.** Only a private job kept its lineage across a restore.

**Fix.** Every restored job stores `lineage_digest`, and a tombstone keeps the last versions of 64 earlier
lineages.

**Cost and limits.** Two new stored fields.

**Test.** That fix was [replaced](../restore-numbering.md). See `tests/integration/cluster/backup/test_restore_numbering.py`, and
`tests/integration/cluster/backup/test_restore.py::test_second_restore_of_a_backup_cannot_spend_a_budget_again`.
