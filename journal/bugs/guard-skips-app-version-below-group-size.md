# The guard did not test an app version with under 10 reports

Status: fixed

A developer (a model) gave an app version 9 of 100 reports, in every round or in turn with 11 or 20, and a fivefold loss. No alarm came.

**Cause.** Only an app version with `min_metric_group_size` reports had a pooled test.

**Fix.** Each one with 3% of the reports has it, under [the rules of a small locale](single-reports-pause-healthy-job.md). [Noise can still hide the harm](guard-misses-small-noisy-group.md).

**Cost.** In 609 generated healthy runs of 60 rounds, with 30 to 200 reports, daily cycles, rollouts and mixed units, the same 4 had an alarm before and after.
After harm to all devices, the version named as the last good one was on average 0.8 too early instead of 0.6 (190 runs).

**Test.** `test_harm_to_an_app_version_below_the_minimum_group_size_is_found` in `tests/unit/test_guard_small_groups.py`.
