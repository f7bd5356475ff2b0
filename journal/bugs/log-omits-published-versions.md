# The log omitted publications, so a restore by the runbook reused a version

Status: fixed

Found by an independent tester (a model). With four other jobs, a private job's last logged version was one too low, and
the restored job spent that round's budget twice.

**Cause.** All round transitions shared one rate-limited statement. Rollbacks and restores had no such line, and neither
had a commit whose leader died.

**Fix.** Before each commit that uses a version, round or release number, the coordinator logs the three options of
`backup restore`. That line and publications are exempt from the rate limit.

**Cost and limits.** Two more lines per round. A commit that then fails leaves a bound that is one too high, with which
a private job is restored as stopped. The log is not synced to disk.

**Test.** That fix was [replaced](../restore-numbering.md). See `tests/integration/cluster/backup/test_restore_numbering.py`, and
`tests/integration/cluster/backup/test_restore.py::test_second_restore_of_a_backup_cannot_spend_a_budget_again`.
