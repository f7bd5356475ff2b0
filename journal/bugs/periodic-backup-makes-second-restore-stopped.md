# A periodic backup during a second restore left the job stopped

Status: fixed

An independent tester (a model) ran a backup between the runbook's stop and deletion. The job was then restored as stopped, with its release withdrawn.

**Cause.** The backup replaced the only saved record with the one that the procedure discards.

**Fix.** A backup keeps the saved record of a restored job that was stopped after devices reported a later version, which is the procedure's condition. It names the job, and exits with 1. A request for `latest` now reports a version too, like a check-in.

**Cost and limits.** A final backup of such a job needs another directory. [Without a report](backup-saves-stop-of-unreported-restore.md), as in the tester's script, a stop and a withdrawal cannot be told from final ones,
which a restore must keep. That also applies to the other jobs that the procedure changes, so the runbook first copies the directory.

**Test.** That fix was [replaced](../restore-numbering.md). See `tests/integration/cluster/backup/test_restore_numbering.py`, and
`tests/integration/cluster/backup/test_restore.py::test_second_restore_of_a_backup_cannot_spend_a_budget_again`.
