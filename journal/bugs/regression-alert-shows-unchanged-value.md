# The guard's alert names no locale and shows an improved loss

Status: fixed

An independent tester (a model) gave a locale with 24% of the reports a tenfold loss. The alert said that the loss went from 1.941 to 1.885.

**Cause.** The test of all groups averages their changes, but its alert has the trimmed mean of all reports, which omits the worst quarter.

**Fix.** If that mean shows less than half of the tested increase, the alert names the group that adds most to it. The pause and the last good version are unchanged.

**Tests.** `tests/unit/test_guard_alerts.py`.
