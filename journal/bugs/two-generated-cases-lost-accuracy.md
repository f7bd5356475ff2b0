# Two generated cases end just over 0.5 points below d4def0b

Status: open

A faster default may cost at most 0.5 points. These cases of seed 6173 miss that at round 180, in one run each.

| Case | 0.5.0 | d4def0b | [Format 6's first table](../format-6-runs.md) | 82305b34 |
|---|---|---|---|---|
| `slow-text-3-bilinear` | 55.57 | 55.51 | 55.22 | 54.98 |
| `scale-0-bigram` | Not run | 53.86 | 53.53 | 53.28 |

Both are flat from round 40, so the optimizer's speed is not the cause. The first table already had half of each loss.
In `slow-text-3-bilinear`, the first five of twelve dialects lose 1.0 to 2.2 points, and the last two gain 0.3 and 0.8.

**The cause is mostly the [weight quorum's](../weight-quorum.md) higher cap,** which lowers the effective update count by a quarter to a third. These are paired runs of format 7:

| Case | Round 180 | Rounds 51 to 100 | The same without the higher cap | d4def0b at round 180 |
|---|---|---|---|---|
| `slow-text-3-bilinear` | 55.13 | 54.99 | 55.39 | 55.51 |
| `scale-0-bigram` | 53.26 | 53.46 | 53.73 | 53.86 |

So only the second case still misses the limit, and its late versions vary by about 0.15. The cap stays, because few heavy writers lose 3 points without it.
In [the run of all cases](../format-7-runs.md#generated-cases) they have 55.17 and 53.19, and centralized training on the pooled text has 55.26 and 53.30. So both are within 0.11 of that optimum.
d4def0b exceeded it, as in [`converged-0-bigram`](../format-6-runs.md#converged-0-bigram), where its lower cap happened to favor the balanced test set.
A cap that depends on how much the heavy devices' deltas differ from the others' is untried.

To reproduce it, run `python -m benchmarks.generality.regression DIRECTORY 6173-slow-text-3-bilinear 6173-scale-0-bigram`. Each takes 9 core-minutes.
`test_converged_case_loses_at_most_half_a_point` in `tests/integration/benchmarks/test_accuracy_limit.py` runs 40 rounds of the second. It is an expected failure, but not a strict one, since it misses by only 0.08 and another processor rounds differently.
