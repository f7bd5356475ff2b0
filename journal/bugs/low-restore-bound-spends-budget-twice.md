# A job continued although devices showed that its restore had lost a version

Status: fixed

Found by an independent tester (a model). A private job published version 2 twice, and ran four rounds on a budget for
three.

**Cause.** A check-in with a higher `highest_version` got `version_behind`, and nobody else learned of it.

**Fix.** An aggregator stores the first two such devices in a restored job's record, and `job status` shows them. With
two, the leader abandons the round and pauses the job. It does so once per restore, so lying devices cannot stop a job.

**Cost and limits.** The new cluster has no other evidence. If fewer than two devices of the lost version check in
before the next publication, the number is still reused. Two lying devices can cost a restored job one round and one
`job resume`.

**Test.** That fix was [replaced](../restore-numbering.md). See `tests/integration/cluster/backup/test_restore_numbering.py`, and
`tests/integration/cluster/backup/test_restore.py::test_second_restore_of_a_backup_cannot_spend_a_budget_again`.
