# Small locales that replace others can pause a healthy job

Status: open

A developer (a model) found it in generated fleets while fixing [a shift within a pool](shift-within-pool-pauses-job.md). 25 of those 160 healthy fleets are still paused.

**Cause.** The guard accepts a shift only if it can measure the pool at the earlier mix, and finds it unchanged.
In 14 of the 25, the earlier locales stop reporting. In the others, each keeps under 2 reports per round, so that measurement is noisy.
If all locales are new, they send the same reports whether their loss was always higher or the model has harmed them.

**Failed attempt.** Each shift gave the pool a new reference at once, and absent locales counted as unchanged. Of 200 healthy fleets, 4 were paused instead of 58.
But the guard lost 22 harms that it had found, among them tenfold ones, and slow declines at a constant mix. A missed harm is worse than a pause, so it was undone.

**Test.** `test_replacement_of_small_locales_is_no_regression` in `tests/unit/test_guard_pools.py`.
