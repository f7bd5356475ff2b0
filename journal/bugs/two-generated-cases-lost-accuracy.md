# Two generated cases end just over 0.5 points below d4def0b

Status: open

A faster default may cost at most 0.5 points. These cases of seed 6173 miss that at round 180, in one run each.

| Case | 0.5.0 | d4def0b | [Format 6's first table](../format-6-runs.md) | 82305b34 |
|---|---|---|---|---|
| `slow-text-3-bilinear` | 55.57 | 55.51 | 55.22 | 54.98 |
| `scale-0-bigram` | Not run | 53.86 | 53.53 | 53.28 |

Both are flat from round 40, so the optimizer's speed is not the cause. The first table already had half of each loss.
In `slow-text-3-bilinear`, the first five of twelve dialects lose 1.0 to 2.2 points, and the last two gain 0.3 and 0.8.

That suggests the weights, as in [`converged-0-bigram`](../format-6-runs.md#converged-0-bigram), but no paired run has tested it. Try the [weight quorum's](../weight-quorum.md) higher cap first, and then the [shorter rounds](../shorter-rounds.md).

To reproduce it, run `python -m benchmarks.generality.regression DIRECTORY 6173-slow-text-3-bilinear 6173-scale-0-bigram`. Each takes 9 core-minutes, so no test shows the bug.
