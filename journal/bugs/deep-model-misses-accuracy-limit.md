# A deep model is still over 3 points behind after 180 rounds

Status: open

A reviewer (a model) found that the project's own benchmark misses its limit of 3 points. This command showed it, with a pooled gap of 3.30 (3.01 in 0.5.0):

```sh
python -m benchmarks.generality tiers-0-lstm --seed 8821 --rounds 180 --arms '' --omit-link-class
```

With format 6's shorter early budgets it ends at 49.84, a gap of 3.48, in one run. It had 50.17 before them, and 50.08 with [`accelerated_optimizer`](../published-average.md) and an earlier draft of them.
With the [rules for a random start](../random-start.md) it ends at 49.92, a gap of 3.40. It is flat from round 145, with 145,000 effective examples per round.
At 5ce8351d it has 49.90, a gap of 3.42. [The oracle's weights at full work](../real-text-targets.md#the-deep-model) have a gap of 1.67, but they know the dialects.
In [format 7's run of all cases](../format-7-runs.md#generated-cases) it has 50.14, a gap of 3.18.
With pooled gradients, a search of 88 settings gained `slow-text-1-lstm` only about 0.5 points by round 40.

With `--seed 4409`, 12 of 45 cases of 0.5.0 were over 3 points behind at round 60, the worst 7.9, and 0.4.0 had 9 and 5.8. At 91b1a7c, 11 of those 45 are, the worst 8.6 (`slow-text-1-lstm`),
and 15 of all 65.

## The budgets cost, and the weights do not

`tiers-0-lstm` with the arithmetic of format 7, in one paired run each. The baseline has 53.32.

| Weights | Work | Round 60 | Round 180 | Gap | Simulated seconds |
|---|---|---|---|---|---|
| Default | Default | 46.86 | 49.94 | 3.38 | 10,443 |
| Default | `short_round_count = 0` | 47.55 | 50.01 | 3.31 | 13,541 |
| Default | Every finisher's, until the deadline | 47.65 | 50.35 | 2.97 | 27,907 |
| The true dropout rates, for the pooled text | The same | 48.24 | 50.45 | 2.87 | 27,907 |

**Wrong guess: that the oracle's 51.65 showed a fault of the weights.** That oracle knows the dialects and weights them equally, as the test does, whereas the baseline trains on the pooled text.
Over rounds 141 to 180, the four rows have 49.85, 50.08, 50.23 and 50.25. So an exact correction of the dropout gains nothing, and the budgets cost 0.4 points.

The attempt without short budgets regains 0.2 of that, still misses the limit, and reaches round 60 after 4,520 s instead of 1,422. So it was not made the default.
The remaining 3 points are the optimizer's. A schedule that advances with the examples instead of the rounds is untried.

## The cause of the loss against 0.4.0

Paired runs at 080c555, one each, of the two worst cases of seed 4409. A cell is the mean accuracy of versions 56 to 60.

| Change | `slow-text-1-lstm` | `scale-1-lstm` |
|---|---|---|
| None | 45.15 | 51.04 |
| All rules of 0.4.0 | 47.48 | 52.20 |
| **Full work in every round** (`short_round_count = 0`) | 46.83 | 51.93 |
| **`proximal_mu = 0.1`** | 45.18 | 51.97 |
| No fast start; the shorter late average | 45.79; 45.58 | 51.30; 51.21 |
| Decay of vectors; no row factor | 45.18; 45.15 | 51.39; 51.04 |
| An oracle's weights, at full work | 47.22 | 52.90 |
| Centralized training on the pooled text | 52.49 | 56.45 |

Short time budgets cause most of the loss. Full work makes these rounds 2.5 to 2.7 times as long. Even the oracle misses, so the rest is the optimizer's speed on an LSTM.

## Attempts that were not kept

| Change | Mean gain of the worst late version, in 10 of seed 4409's 11 misses | Its worst gap | Pooled gap of `tiers-0-lstm` |
|---|---|---|---|
| None | | 8.6 | 3.30 |
| `tail_rate_fraction = 0.45` | | | 3.30 |
| [A longer average with a lower late rate](overlapping-speeds-hide-dropout.md) | | | 3.69 |
| The budget grows from version 15 at the latest | 0.4 | 7.5 | 3.6 |
| That, with `proximal_mu = 0.1` | | | 2.9 |
| Both, with decay of vectors | 0.4 | 6.7 | 2.7 |

None reaches 0.4.0's 5.8. The last two pass this one case, but that `proximal_mu` [costs another case 3 points](../heavy-writers.md), and the decay [nearly doubles a transformer's rounds](../fewer-rounds.md).
With the earlier budget, a longer schedule, two other weight decays, a lower rate, 8 local steps and narrower direction factors each changed the two worst cases by −0.6 to 0.5.

`tests/integration/benchmarks/test_accuracy_limit.py` shows the miss of `slow-text-1-lstm`.
