# A shift between locales pauses a healthy secure job

Status: fixed

A developer (a model) reproduced a reported lead. When locales with a tenfold loss rose from 0 to 22% of the reports, the guard paused the job for "the worst devices".

**Cause.** A secure round has one histogram for all locales, so the [test of the tail](guard-misses-undeclared-minority.md) took the new locales for harmed devices.

**Fix.** The manifest lists each update's locale. A shift can add to a tail at most the total variation distance between the locales' shares, so an increase must also exceed that distance by 5 points.
The first fix added the distance to the allowance for false reports. An independent tester (a model) hid harm to 24% of the devices behind a shift of 10 points.
After a shift of over 3 points, it compares with only the last round, so that the distance does not accumulate.

| 200 generated runs with 300 to 3,000 reports | Alarms before | After |
|---|---|---|
| Healthy, with that shift | 191 | 0 |
| Healthy, without a shift | 0 | 0 |
| A tenfold loss on a random fifth | 179 | 178 |
| The same, while the locales shift by up to 3 points per round | 179 | 176 |

**Limits.** This test misses harm to hardly more devices than have just shifted, which gives about the same sums as the shift.
The test of the mean is unchanged: it [pauses for a shift](locale-shift-raises-secure-mean.md) that raises the trimmed mean by a quarter, because a discount there would hide harm to the whole fleet.

**Tests.** `tests/unit/test_guard_secure.py`.
