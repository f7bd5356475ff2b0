# A large shift between locales raises a secure job's mean and pauses it

Status: fixed

A developer (a model) found it while [fixing the test of the tail](locale-shift-pauses-secure-job.md).
A locale with a tenfold loss rose from 3% to 50% of the reports, and no locale's loss changed. The guard fired in the third such round.

**Cause.** A secure round has [one histogram for all locales](secure-sums-have-no-subgroups.md), so the guard could not hold their mix constant.

**Fix.** If the locales have kept a fraction of their earlier shares, the best reports of that fraction bound the level at the earlier mix from below.
The guard tests that bound, as far as the histogram has also widened. It stores the best level of up to eight mixes, so a return to a known mix explains nothing.

The table counts alarms in 400 generated fleets per row, on seeds that were not used for the design. A fleet has 300 to 3,000 reports and 2 to 24 locales.
A third of the locales have 1, 2 to 4, or 4 to 10 times the loss. Their share is constant (40 fleets), or goes from 3% to between 35 and 70% in a step, a ramp or a cycle (120 each).
The harm begins in the round of the step. A fleet that was paused before its harm does not count as found; that was 30 to 34 per row before the fix, and none after it.

| Fleet | Before | After |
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

**Cost.** Harm to only some devices is [missed](locale-shift-hides-harm-in-secure-job.md) if it begins with a shift to a new mix, because a healthy fleet can give the same sums.
During a slow decline with a cycle, the last good version was up to 12 rounds into the decline, against 6 before (8 fleets per kind). The job's record grows by up to 1.3 KB per metric.

**Limits.** A shift can still pause a job if its earlier locales keep under a tenth of their shares, or if its level is already 1.25 times its best.

**Failed attempts.** With the variance of all reports, the bound missed half of the 1.5-fold harms during a step. Without the best levels in the test for sudden harm, it found 5 of 12 harms to cycling locales, against 10 before.

**Tests.** `tests/unit/test_guard_secure.py`.
