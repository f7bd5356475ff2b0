# A shift between pooled small locales pauses a healthy job

Status: fixed

A developer (a model) found it at unit level. Five locales with a loss of 0.1 fell from 9 reports each to 2, five with 0.7 rose from 2 to 9, and the guard fired.
Small locales that replace others have the same effect.

**Cause.** The guard pools the locales below `min_metric_group_size`, and compares that pool with its past at any mix.
If all its locales are new, they send the same reports whether their loss was always higher or the model has harmed them.

**Undone attempt (78114cc5).** The guard stored the numbers of reports in the round that set a pool's best level. Before an alarm, it reweighted the pool to them.
If the mix differed beyond chance, the reweighted mean was within 1.25 times that round's, and the shift explained a factor above 1.25, the pool got a new reference.
The alarm was dropped if no test was worse then.

160 generated fleets on new seeds had 4 to 30 small locales, half of them with 1 to 30 times the loss. Their mix was constant, or changed in a step, a ramp or a cycle.
Without harm, 40 were paused, and 25 with the reweighting. In 14 of the 25, the earlier locales stopped reporting, and in the others each kept under 2 reports per round. The table counts the alarms in the other 120, with harm from the round of the step.

| Harm | Without | With the reweighting |
|---|---|---|
| All reports 1.5 times worse | 37 | 36 |
| All reports 3 times worse | 104 | 104 |
| The pool 10 times worse | 94 | 94 |
| 5% worse in each round | 112 | 112 |

An independent tester (a model) then showed on a cluster that it dropped a true alarm. 30 small locales shifted, five healthy rounds followed, and then 15 of them, with 75 of 170 reports, had a tenfold loss.
No alarm came in 8 rounds, and a harmed version was released without a gate. At the mix of the best round, those locales had a sixth of the pool, so the trimmed mean omitted them.
A missed regression is worse than a false pause, so the reweighting was undone.

**Earlier attempt.** Each shift gave the pool a new reference at once, and absent locales counted as unchanged. Of 200 healthy fleets, 4 were paused instead of 58.
But the guard lost 22 harms that it had found, among them tenfold ones, and slow declines at a constant mix.

**Fix.** The [paired guard](../paired-guard.md). A shift only starts a check, in which each device scores both versions.

**Tests.** `test_shift_between_small_locales_is_no_regression`, `test_replacement_of_small_locales_is_no_regression` and `test_harm_after_a_shift_is_found` in `tests/unit/core/quality/test_guard.py`. The last allows 14 rounds, not 3, because the checks of a shift come first.
