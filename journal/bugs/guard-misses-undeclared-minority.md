# The guard misses harm to under a quarter of the devices that form no declared group

Status: fixed

This remained of [independent testers' finds](guard-misses-groups.md). A tenfold loss on a fifth of the devices raised no alarm in eight rounds.
The trimmed mean omits the worst quarter, so that false reports cannot pause a job.

The guard now also counts each group's reports that are over 2, 4, 8 and 32 times worse than its recent level. A round is worse if the share of all reports that is 1.5 times
beyond such a limit exceeds the recent share beyond it by 10 points and three standard errors, both by count and by weight. A false report adds one to a count, whatever its value,
so a tenth of false reports cannot cause that. A smaller trim was rejected by calculation: false reports displace the honest tail into the mean, and the margin for that hid the harm among 500 reports.

Seven cases of `benchmarks/regression_guard.py` (seed 1, perceptrons and bigram models, 460 rounds of about 3,400 reports) were replayed once, after the limits were chosen. The other cases were not.

| Reports | Runs with an alarm |
|---|---|
| As recorded, without locales, from 300 devices, or with 10% false reports for 8 rounds | 0 |
| A tenfold loss on a random 20% or 15% | 7, each after 3 rounds and with the right last good version |

Cost: up to 25 bytes per group in the job's record. Well over a tenth of false reports can now pause a job. Before, that took a quarter of one group, such as a locale with 3% of the reports.
With over 3% of false reports, the version that is named as the last good one can be earlier than necessary.

Harm to at most a tenth of the devices stays invisible unless they form a group, because harmed and lying devices send the same reports. A minority's gradual decline can stay invisible too.

Tests: `tests/unit/core/quality/test_guard.py`, from `test_harm_to_a_fifth_of_the_devices_is_found_without_a_declared_group` on.
