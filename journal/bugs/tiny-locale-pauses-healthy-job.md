# A locale with a few reports makes the guard pause a healthy job

Status: fixed

The fault test found it, on seed 9517 with `--duration 600` at 4cec61b2. The guard paused a job whose losses are independent lognormal(2, 2) draws,
with 15 to 53 reports per round. No release has the bug.

Since 6f03679a every locale with 3% of the reports is tested alone, which in such a round can be one report. So few reports underestimate their own
variance, and a lucky one became the locale's best level. The test against that level marked versions 40 and 41 as worse. The test of all groups
marked version 42 by chance, so the alarm named no locale.

A pool of fewer than 10 reports now has at least the variance per report of the round's median group. The table counts 300 simulated jobs of 100
such rounds, with four locales, two link classes and weights in the ratio 1 : 2 : 4. A job ends at its first alarm.

| Code | Paused jobs | Rounds | Rounds that a group's best level marked as worse |
|---|---|---|---|
| 1cf5af5 (0.5.0) | 1 | 29,923 | 1 |
| 080c555 | 1 | 29,923 | 4 |
| Before the fix | 111 | 25,363 | 3,734 |
| After the fix | 1 | 29,923 | 142 |

The remaining alarm is the same one as in 0.5.0, from the test of all groups against their best level. A replay of the recorded losses, with the
updates' weights in place of the metrics' own, has the alarm at version 42 before the fix, and no worse round after it.

The cost is sensitivity to a tiny group in a noisy fleet. With 4 of 49 reports ten times worse for 10 rounds, the guard found 11 of 40 cases before
and 1 after at a lognormal sigma of 1. At a sigma of 0.3 it finds all 40, as before.

The tests are in `tests/unit/test_guard_small_groups.py`.

The checker crashed on this history, because the guard's audit entry has no idempotency key. A1 now reports such an entry, which
`tests/robustness/test_audit_check.py` tests.
