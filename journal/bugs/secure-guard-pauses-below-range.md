# A secure guard pauses for a small change below the metric's range

Status: open

An independent tester (a model) set `loss = [3, 12]`. One locale went from 2.5 to 2.525 while another improved, and the job was paused (2 of 2 runs, one with the SDK of 0.6.0). A plain job was not.

**Cause.** A check widens the range, and its ratio's offset is then negative, so that ratios still start at the job's minimum. Below that minimum both terms are negative, and a device counts any change as large.

**Attempts.** None was built. Devices compute the word, so a floor at 0 in the SDKs would not reach installed apps. A positive offset would reach them, but would hide harm near the minimum. A minimum that no value is below avoids the bug.

**Test.** `test_secure_guard_ignores_a_small_change_below_the_range` in `tests/unit/core/quality/test_inexact_scores.py`, an expected failure.
