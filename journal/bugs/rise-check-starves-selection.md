# The checks of a worse mean took a small job's candidates, once per aggregator

Status: fixed

A tester (a model) found it with the real leader and three aggregators on a virtual clock. Every device's loss doubled for every model, which is no harm.

**Cause.** Such a check samples every new candidate of a job that invites at most 350. Only a limit of two cohorts per round ended that, and each aggregator applied the whole limit.

**Fix.** The aggregators share a limit of 1.5 times the expected sample. Each may still sample `min_metric_group_size` devices.

| Invited | 16 rounds without the guard | Before: all, longest round, scorers | After |
|---|---|---|---|
| 100 | 126 s | 200 s, 38 s, 1,838 | 134 s, 15 s, 715 |
| 300 | 126 s | 162 s, 34 s, 4,215 | 143 s, 18 s, 2,625 |

**Not built.** Sampling half of the candidates needs no limit, but a fleet of one cohort would then need two rounds for each of the two checks.

**Test.** `test_checks_of_a_rise_do_not_take_a_sample_per_aggregator` in `tests/state_machine/test_guard_sampling.py`.
