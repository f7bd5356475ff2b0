# A private guard took an inconclusive check for a confirmation

Status: fixed

An independent tester (a model) gave one locale of eight four times the loss, with 1,280 devices, epsilon 2 and `min_separation = 50`. No run of 4 had a pause or an alert. In one, the harmed version became the reference, so no later check could find the harm.

**Cause.** `is_confirmed` subtracts the noise's margin from the worse counts, so a version was confirmed whenever its harm was not proven.

**Fix.** A check has a [third verdict](../masked-evaluations.md#undecided-groups). A locale is undecided unless the upper bound of its net share of much worse devices is within the plain guard's tenth. It then keeps its reference, or an anchor if the model has improved.
If the bound exceeds half of the locale, an alert says so and names the remedy. A later regression names the version that all devices scored.

**Cost.** That check still pauses nothing: its margin is 188 devices, and the locale has 160. The alert also stands for a healthy job with so much noise, whose guard is as blind.
An improving job with an undecided locale runs a second check per period, which takes a round and a cohort of devices. No format changed.

**Test.** `test_private_guard_keeps_the_reference_of_a_harmed_locale` and the four tests after it in `tests/unit/core/quality/test_inexact_scores.py`.
