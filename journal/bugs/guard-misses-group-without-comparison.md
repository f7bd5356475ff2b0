# The guard misses harm to a spread group that is alone in its small locales

Status: fixed

This remained of [an independent tester's find](guard-misses-small-app-versions.md). The group has under a tenth of the reports, and each of its locales has fewer than `min_metric_group_size`, all from that group.

**Cause.** Its mean over those locales also rises when the time zones shift between them, so its ratio to the locales' other devices had to rise too. Without other devices, that ratio stays 1.

**Fix.** The guard stores the shares of the group's 24 largest locales in its best round, and reweights each later round to them. It stores no small locale's value.
A locale without a report counts as a loss of 0, or as twice the group's best accuracy. The group is worse if its mean shows it, together with either the ratio or this standardized mean.

The table counts alarms in 20 generated runs, with 24 of 300 reports in the group, Poisson counts and lognormal values. All were 0 before.

| Harm, and reports per locale | Sigma 0.1 | 0.5 | 1 |
|---|---|---|---|
| Tenfold loss, 4 | 20 | 20 | 12 |
| Tenfold loss, 2 | 19 | 20 | 8 |
| Tenfold loss, 1 | 15 | 6 | 0 |
| Threefold loss, 4 | 20 | 4 | 0 |
| Loss +8% per round for 45 rounds, 4 | 20 | 20 | 19 |
| A tenth of the accuracy, 4 | 19 | 18 | 7 |

None of 1,000 healthy runs of 50 rounds had an alarm, before or after. They had 3 to 30 small locales with different levels, smooth or abrupt time zones, and sigma up to 2.
The recorded runs were not replayed.

**Failed attempt.** Any round below the best level first replaced the shares. One round that lacked a few locales by chance then erased a slow decline.

**Limits.** The test needs [the margin of any group](guard-pools-large-locale.md), and the locales of almost half of the stored weight.

**Tests.** `tests/unit/test_guard_attributes.py`, from `test_harm_to_an_app_version_that_is_alone_in_its_locales_is_found` on.
