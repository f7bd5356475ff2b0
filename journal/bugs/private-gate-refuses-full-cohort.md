# A private default gate refuses a much better model with a full cohort

Status: open

An independent tester (a model) invited 6,000 phones with 40% of interruptions, epsilon 1 and a locale with 6%. The default gate refused a candidate that halves every loss and fails nowhere (2 of 2 runs). With epsilon 8 it passed.

**Cause.** The upper bound of a group's failures is compared with 5% of its devices. The noise's margin alone, 17 devices, exceeds that in any group with under 343 compared devices.

**Attempts.** None was built. Without the bound, a [model that diverges](private-gate-passes-nan-model.md) passes. The tolerance that the refusal recommends also loosens the test of the means, so the failures probably need a limit of their own.

**Test.** `test_private_gate_passes_a_model_that_halves_every_loss` in `tests/unit/core/quality/test_inexact_scores.py`, an expected failure.
