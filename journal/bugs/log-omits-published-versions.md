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

**Test.** `tests/integration/test_restore_bounds.py::test_log_has_the_bounds_of_every_version_round_and_release`,
and `test_rate_limit_drops_no_bounds` beside it.
