# A secure guard paused for a small change below the metric's range

Status: fixed

An independent tester (a model) set `loss = [3, 12]`. One locale went from 2.5 to 2.525 while another improved, and the job was paused (2 of 2 runs, one with the SDK of 0.6.0). A plain job was not.

**Cause.** A check widens the range, and its ratio's offset is then negative, so that ratios still start at the job's minimum. Below that minimum both terms are negative, and a device counted any change as large.
Small improvements there also cancelled real harm to other devices.

**Fix.** The Python and Kotlin clients count a negative term as 0. For installed apps, the leader limits each count of large changes to the devices that can be above the minimum, by Chebyshev's inequality on the summed squares.
That bound removes no real harm, and settles the tester's case. It does not settle [a locale on both sides of the minimum](installed-apps-overstate-changes-below-range.md).

**Cost.** None. The words' norm, and so the noise, are unchanged. As in a plain job, a check misses harm that stays below the minimum.

**Test.** `test_secure_guard_ignores_a_small_change_below_the_range` and `test_sums_refute_large_changes_of_installed_apps_below_the_range` in `tests/unit/core/quality/test_inexact_scores.py`.
