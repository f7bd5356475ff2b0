# Apps of 0.6.0 can mislead a secure guard if a locale has values on both sides of the minimum

Status: open

A developer (a model) found this remainder of [the pause below the range](secure-guard-pauses-below-range.md). With `loss = [3, 12]`, half of a locale goes from 2.5 to 2.525 and half from 5 to 5.05, and the job is paused.
If 60% go from 2.5 to 2.475, they cancel the others' doubled loss. Updated apps, or a minimum that no value is below, avoid both.

**Cause.** Such an app counts any change between two values below the minimum as large. The plan gives it one linear test, and the right one has two segments.

| Attempt | Result |
|---|---|
| Bound the devices above the minimum by the summed squares | Built. It needs a deviation under about a third of the mean's distance from the minimum, and the key holders' noise makes it useless. |
| Measure ratios from the widened minimum | By calculation, a loss of 4 would have to reach 10.5 instead of 4.5. |
| Do not widen the minimum | An improvement to below it is the same word as NaN, which [paused healthy jobs](guard-pauses-on-improvement.md). |
| Pause only for the count that the same bound proves to be above the minimum | By calculation, it misses 40% of a locale that go from 2.5 to 8. |
| Invite only updated apps | A fleet of installed apps would have no check. |

**Test.** `test_secure_guard_judges_installed_apps_on_both_sides_of_the_minimum` in `tests/unit/core/quality/test_inexact_scores.py`, an expected failure.
