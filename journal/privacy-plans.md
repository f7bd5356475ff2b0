# Planning a budget, and stating a release's guarantee

## Problem

A team had to derive `min_separation` from its fleet by hand, and a job with too few devices stalled after some rounds. No command stated a release's guarantee.

## The plan

With N devices, u updates per round and T rounds, a device takes part about k = T u / N times, and the noise of a mean is proportional to √k / u. A larger cohort is therefore
always more accurate, and "the best plan" would be the largest. The plan instead takes the smallest cohort that reaches the relative noise of the benchmarked job, with 200 rounds or else 100,
and allows 1.5 and then 2 times that noise before it refuses. Those two levels are a choice: earlier runs lost 1.7 more points at 2.3 times the noise of epsilon 5.

It reserves five cohorts for the rounds that are invited ahead, and four evaluations if a device takes part only once. It assumes that every one of the N devices checks in while it is eligible.

| Population, at epsilon 5 and delta 1e-10 | Cohort | Rounds | Separation | Multiplier |
|---|---|---|---|---|
| 800,000 or more | 6,000 | 200 | 200 | 1.92 |
| 300,000 | 11,600 | 100 | 34 | 3.74 |
| 100,000 | Refused: 129,560 are needed | | | |

## The statement

It reads only the release's `provenance`, so it survives the deletion of the source jobs. Epsilons and deltas add up over the lineage. Adding the jobs' rho would be tighter, but a stored provenance has none.
It claims protection from the servers only if every job had the key holders' noise and [`job_budgets`](holder-noise-review.md#what-was-wrong), and refuses a lineage with a job without privacy.

## The check of the accounting

`test_autodp_confirms_the_worst_participation` measures the matrix that the holders' filter really applies, inverts it, searches all participation patterns of 12 rounds, and has autodp convert the result.
For one release with the multiplier 1.3345 at delta 1e-10, OpenDP allows epsilon 5, autodp's Rényi conversion gives 4.9997, and its exact curve of the continuous Gaussian 4.78.
