# Single reports of three different locales pause a healthy job

Status: fixed

An independent tester (a model) gave 12 of 30 devices a locale of their own, and each report a tenfold loss with a probability of 4%. The guard fired within 15 rounds, and showed one device's loss.

**Cause.** The trimmed mean of under four reports omits less than one of them. The worse rounds of different groups counted as one series.

**Fix.** A pool of under 10 reports is worse only if two of them are, and it continues only its own series. The regression of a group below `min_metric_group_size` has the values of all devices.

**Cost.** Harm to a locale with one report per round is not found, because it cannot be told from a false report.

**Tests.** `tests/unit/test_guard_small_groups.py`.
