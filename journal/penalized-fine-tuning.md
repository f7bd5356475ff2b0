# Fine-tuning with a penalty on the devices, against the devices' own objective

## Problem

A tester (a model) reported three results of format 6's optimizer that were worse than format 5's, and kept no script:

1. With Adam and an L1 penalty on the devices, a pretrained model ended 5 to 15 points lower.
2. A table of feature crosses ended 1 to 2 points lower at 3,000 updates, and 7.5 with a strong penalty.
3. Accuracy on words that the new data lacks was 69% instead of 85%.

Format 5 is slower, so it is no reference by itself. A result is a bug only if it is clearly worse than centralized training of the devices' loss plus their penalty.

## Method

`python -m experiments.penalized_fine_tuning` rebuilds such cases with other models, in process and with exact transfers. Format 5 is `core/legacy`.
The word model has 300 embeddings, of which devices lack 30%, and one hidden layer. The table has 64 × 32 cells, of which 30% are unused. Each device has 64 new examples per round.
Centralized training takes 500 Adam steps of 1,024 examples.

Each entry is the accuracy on the new data / the accuracy on the absent features / the objective, as the mean of three seeds, at round 80 unless noted.
The word model starts at 48.7 / 75.7, and the table at 75.5 / 77.8. A case's name ends with its update count. `slow` is a tenth of the devices' rate, `l1` is 1e-5, and the table's L2 is 1e-5 (`weak`), 1e-4 or 1e-3 (`strong`).

| Case | Centralized | Format 5 | Format 6 | `average` at rate 10 |
|---|---|---|---|---|
| `adam-20` | 78.4 / 65.9 / 0.559 | 72.6 / 58.0 / 0.724 | 72.4 / 51.0 / 0.730 | 70.5 / 58.8 / 0.775 |
| `adam-200` | 78.4 / 65.9 / 0.559 | 73.9 / 53.1 / 0.685 | **70.2 / 11.4 / 0.820** | 70.8 / 59.1 / 0.767 |
| `adam-l1-200` | 78.4 / 20.9 / 0.575 | 40.3 / 22.3 / 1.625 | **48.2 / 52.3 / 1.568** | 44.1 / 18.6 / 1.521 |
| The same at round 10 | | 60.9 / 51.2 / 1.077 | 58.0 / 61.1 / 1.170 | 58.6 / 50.7 / 1.131 |
| `slow-adam-l1-20` | 78.4 / 20.9 / 0.575 | 61.8 / 54.3 / 1.057 | 62.4 / 59.5 / 1.033 | 58.1 / 57.1 / 1.156 |
| `slow-adam-l1-200` | 78.4 / 20.9 / 0.575 | 54.3 / 47.5 / 1.268 | 63.1 / 59.8 / 1.015 | 58.2 / 57.4 / 1.154 |
| `sgd-200` | 78.4 / 65.9 / 0.559 | 74.4 / 64.4 / 0.670 | 78.7 / 58.9 / 0.544 | 70.5 / 63.2 / 0.774 |
| The same at round 20 | | 67.7 / 65.6 / 0.858 | 74.1 / 58.9 / 0.681 | 64.0 / 64.3 / 0.958 |
| `sgd-l1-200` | 78.4 / 20.9 / 0.575 | 74.6 / 63.9 / 0.682 | 79.0 / 58.7 / 0.563 | 70.5 / 63.2 / 0.792 |
| `slow-sgd-200` | 78.4 / 65.9 / 0.559 | 59.3 / 65.1 / 1.117 | 77.7 / 58.0 / 0.571 | 59.9 / 67.3 / 1.119 |
| `crosses-weak-3000` | 79.6 / 54.8 / 0.441 | 79.8 / 77.8 / 0.442 | 79.6 / 77.8 / 0.444 | 76.4 / 77.8 / 0.493 |
| `crosses-3000` | 79.5 / 55.0 / 0.491 | 79.5 / 74.9 / 0.497 | 79.5 / 71.5 / 0.492 | 76.4 / 77.8 / 0.578 |
| `sparse-crosses-3000` (78% unused) | 79.4 / 55.9 / 0.459 | 79.4 / 74.8 / 0.488 | 79.3 / 76.4 / 0.464 | 77.5 / 77.9 / 0.560 |
| The same at round 10 | | 78.7 / 77.8 / 0.539 | 77.0 / 77.9 / 0.557 | 75.6 / 77.9 / 0.597 |
| `crosses-strong-20` | 79.2 / 55.0 / 0.610 | 77.1 / 76.5 / 0.969 | **72.4 / 63.3** / 0.844 | 76.5 / 77.8 / 1.032 |
| The same at round 320 | | 78.5 / 71.1 / 0.630 | 78.5 / 54.7 / 0.614 | 78.9 / 77.8 / 0.648 |

## Conclusions

1. **Adam on the devices is a [limit](bugs/local-adam-bias-is-amplified.md),** whose regression [a later rule](biased-deltas.md) removed. With L1, every server optimizer ends 15 to 38 points below centralized training. The reported gap to format 5 did not reproduce: format 6 trailed by 3 points at round 10, and ended ahead.
   Wrong guess: that the penalty causes the regression. The case that regressed, `adam-200`, has none.
2. **The table follows its objective.** At 3,000 updates it ends within 0.2 points of format 5 and of centralized training. With the strong penalty its objective is below format 5's at rounds 40, 80, 160 and 320.
   But its accuracy dips 3 points below the start on the way. That belongs to the [amplified penalty of scattered values](bugs/scattered-unused-values-are-amplified.md):
   in one seed the gain grew to 5 while the bound clipped the steps, and the step grew 7 times when the bound was lifted. With the bound never lifted, that seed had 77.6 instead of 72.1.
3. **Forgetting under SGD is a limit.** The absent words are no part of the objective, which format 6 minimizes as well as centralized training does. Speed is not the only cause:
   at the same accuracy on the new data, it keeps 5.5 points less than format 5, and 7 less than centralized training. `docs/optimizers.md` states that.

## Rules that were tried

None removes the bias, so the arithmetic is unchanged. The first two are in the experiment.

| Rule | `adam-200` | `adam-l1-200` | `slow-sgd-200` | `crosses-strong-20` at rounds 80; 320 |
|---|---|---|---|---|
| None | 70.2 / 11.4 | 48.2 / 52.3 | 77.7 / 58.0 | 72.4; 78.5 |
| A gain above 1 stays within the amplification bound, as in format 5 | 72.9 / 25.9 | 56.3 / 52.8 | 77.7 / 57.7 | 74.6; 78.5 |
| The loss that halves the rate follows the reported loss downward | 71.4 / 33.2 | 45.1 / 51.0 | 77.0 / 58.7 | 76.0; 75.5 |
| No gain exceeds 1 | 72.7 / 34.3 | | | |
| No step bound is ever lifted | 73.4 / 45.4 | | | |

The bounded gain helps every bad case, and is the one to continue from. Applied only to jobs that do not start at chance level, it fails three cases of `tests/unit/core/optimizers/test_step_bounds.py`:
a deep model of weights near 0.003 reaches 85.5% (limit 90%).
