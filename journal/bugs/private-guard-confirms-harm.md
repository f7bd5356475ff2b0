# A private guard takes an inconclusive check for a confirmation

Status: open

An independent tester (a model) gave one locale of eight four times the loss, with 1,280 devices, epsilon 2 and `min_separation = 50`. No run of 4 had a pause or an alert. In one, the harmed version became the reference, so no later check could find the harm.

**Cause.** `is_confirmed` subtracts the noise's margin from the worse counts, so a version is confirmed whenever its harm is not proven.

**Attempts.** None was built. If noise could hold a reference, a healthy private job would [compare with version 0 for ever](../masked-evaluations.md#noised-counts-and-weights). A fix probably needs a third verdict, and counts that accumulate over checks.

**Test.** `test_private_guard_keeps_the_reference_of_a_harmed_locale` in `tests/unit/core/quality/test_inexact_scores.py`, an expected failure.
