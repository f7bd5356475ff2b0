# A large shift between locales raises a secure job's mean and pauses it

Status: fixed

A developer (a model) found it while [fixing the test of the tail](locale-shift-pauses-secure-job.md).
A locale with a tenfold loss rose from 3% to 50% of the reports, and no locale's loss changed. The guard fired in the third such round.

**Cause.** A secure round has [one histogram for all locales](secure-sums-have-no-subgroups.md), so the guard cannot hold their mix constant.

**Undone attempt (579ad778).** If the locales have kept a fraction of their earlier shares, the best reports of that fraction bound the level at the earlier mix from below.
The guard tested that bound, as far as the histogram had also widened. It stored the best level of up to eight mixes, so a return to a known mix explained nothing.

The table counts alarms in 400 generated fleets per row, on seeds that were not used for the design. A fleet has 300 to 3,000 reports and 2 to 24 locales.
A third of the locales have 1, 2 to 4, or 4 to 10 times the loss. Their share is constant (40 fleets), or goes from 3% to between 35 and 70% in a step, a ramp or a cycle (120 each).
The harm begins in the round of the step. A fleet that was paused before its harm does not count as found; that was 30 to 34 per row without the discount, and none with it.

| Fleet | Without | With the discount |
|---|---|---|
| Healthy | 143 | 1 |
| All losses times 1.5 | 359 | 380 |
| All losses times 2 | 368 | 399 |
| All losses times about 2, unevenly | 366 | 398 |
| All losses 2% higher in each round | 366 | 398 |
| A random half of the losses times 3, with a step (of 120) | 120 | 77 |
| The same without a step (of 280) | 246 | 265 |
| The shifting locales' losses times 5, with a step (of 120) | 120 | 3 |
| The same without a step (of 280) | 219 | 224 |

The discount [missed harm to some devices](locale-shift-hides-harm-in-secure-job.md) that began with a shift. An independent tester (a model) then showed three more faults on a cluster:

- Two thirds of all devices had twice the loss, and two equal locales went from 80:20 to 30:70 in the third worse round. No alarm came in 7 rounds, because the harmed level became the best of the new mix.
- Every device's loss rose 1.3 to 6 times while two equal locales went from 90:10 to 15:85. No alarm came in 7 rounds, because uneven harm also widens the histogram.
- Locales with the same hash modulo 61, such as `fr` and `ko`, showed no shift, so a healthy job was still paused.

A missed regression is worse than a false pause, so the discount was undone.

**Earlier variants.** With the variance of all reports, the bound missed half of the 1.5-fold harms during a step. Without the best levels in the test for sudden harm, it found 5 of 12 harms to cycling locales, against 10 before.

**Proposed fix.** A masked histogram for each large locale. That changes the secure protocol in all three clients, and was not tried.

**Fix.** The [paired guard](../paired-guard.md). A mean pauses no job. A secure job has no paired scores, so the shift still gives an alert that says that it is unconfirmed, and real harm gives only that alert too.

**Tests.** `test_shift_between_locales_only_alerts_a_secure_job` and `test_secure_job_alerts_on_a_slow_decline` in `tests/unit/core/quality/test_guard.py`.
