# The guard took the key holders' noise for a regression

Status: fixed

An independent tester (a model) ran a secure private job at epsilon 2, whose devices gave every model the same scores. The first check paused it in 3 of 3 runs, once with a loss of −7.6.

**Cause.** Counts with a noise of 26 devices were rounded, clipped and tested as exact binomial counts.

**Fix.** An evaluation stores the deviation of its counts. Each test first lowers the worse counts by the margin that the noise exceeds only with the test's significance. The values of the message stay within the range.
A check that release 0.6.0 completed in a private job has no deviation, and gives no verdict.

**Cost.** At that noise, a check of 160 devices per locale finds only harm to most of the fleet. [The figures](../masked-evaluations.md#noised-counts-and-weights).

**Test.** `test_noise_of_small_locales_is_no_regression_and_hides_no_harm_to_all` and `test_guard_finds_harm_and_flags_no_equal_model` in `tests/unit/core/quality/test_verdict_properties.py`.
