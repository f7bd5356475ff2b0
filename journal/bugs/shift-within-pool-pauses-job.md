# A shift between pooled small locales pauses a healthy job

Status: fixed

A developer (a model) found it at unit level. Five locales with a loss of 0.1 fell from 9 reports each to 2, five with 0.7 rose from 2 to 9, and the guard fired.

**Cause.** The guard pools the locales below `min_metric_group_size`, and compared that pool with its past at any mix.

**Fix.** The guard stores the numbers of reports in the round that set a pool's best level. Before an alarm, it reweights the pool to them.
If the mix differs beyond chance, the reweighted mean is within 1.25 times that round's, and the shift explains a factor above 1.25, the pool gets a new reference.
The alarm is dropped only if no test is worse then. Rounds without an alarm are decided as before.

160 generated fleets on new seeds had 4 to 30 small locales, half of them with 1 to 30 times the loss. Their mix was constant, or changed in a step, a ramp or a cycle.
Without harm, 40 were paused before and 25 are now; [those remain open](replaced-small-locales-pause-job.md). The table counts the alarms in the other 120, with harm from the round of the step.

| Harm | Before | After |
|---|---|---|
| All reports 1.5 times worse | 37 | 36 |
| All reports 3 times worse | 104 | 104 |
| The pool 10 times worse | 94 | 94 |
| 5% worse in each round | 112 | 112 |

The earlier guard found the one lost harm only with the shift added: at a constant mix, it missed it in 8 of 8 runs.

**Cost.** A new reference can absorb harm of about 1.25 times to the pool. The job's record grows by about 160 bytes per pool and metric, for at most 64 of them.

**Test.** `tests/unit/test_guard_pools.py`.
