# A private default gate refuses a much better model with a full cohort

Status: limit

An independent tester (a model) invited 6,000 phones with 40% of interruptions, epsilon 1 and a locale with 6%. The default gate refused a candidate that halves every loss and fails nowhere (2 of 2 runs). With epsilon 8 it passed.

**Cause.** The upper bound of a group's failures is compared with 5% of its devices. The noise's margin alone, 17 devices, exceeds that in any group with under 343 compared devices.

**No rule passes that model and refuses one that fails on 5% of the locale.** Those are 11 devices, and the count's deviation is 8.7. By the Neyman-Pearson lemma, a test of that count which passes the failing model in 2.5% of the gates passes the good one in at most 24%.
The other words add almost nothing, because an interruption changes them like a failure. Less noise would weaken the privacy guarantee.

**Attempt.** A group passed if the noise explained its count, and its mean improved even with the count's upper bound of devices worse by the whole range. Gates passed of 60:

| Candidate, with half the loss | That rule | Without it |
|---|---|---|
| No failure | 59 | 0 |
| NaN on 5% of the locale | 44 | 0 |
| NaN on 10% | 13 | 0 |
| NaN on 20% | 0 | 0 |

It was removed, because it brings back [the release of a model that diverges](private-gate-passes-nan-model.md).

**What changed.** The refusal recommended the tolerance that an equal model needs, 0.09 to 0.15. If only the failures are undecided, it now names the `cohort_size` that decides them, and the least tolerance that accepts their bound, about 0.035.
The means of that evaluation have then already passed the original tolerance.

**Tests.** In `tests/unit/core/quality/test_inexact_scores.py`: the expected failure `test_private_gate_passes_a_model_that_halves_every_loss`, and the two tests after it.
