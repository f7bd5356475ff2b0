# A tensor whose deltas never stop predicting a gain keeps its step bound

## Problem

With [Adam on the devices](bugs/local-adam-bias-is-amplified.md), a mean delta is a mean of signs, and no gradient. Its agreement stays near 0.3 for ever, so the gain of a pretrained embedding table rose to 5,
its steps to 4,000 times its deltas, and its RMS from 0.42 to 8.7. Format 5's fixed bounds hid that.

## Rule

A step's predicted decrease is its inner product with its mean delta, times the agreement that the next round measures. A loss is bounded below, so for gradients the sum of these converges.
Each tensor keeps their maximum, and their moving sum (factor 0.95) over the steps at the scheduled rate. While the sum exceeds 4 times the maximum, the tensor has format 5's bounds:
no value's step, and no step's norm, exceeds 10 × √(update count) times the delta. The sum does not decay meanwhile, so only overshoots or a new maximum lift the bounds again.

A [false alarm](bugs/fine-tuned-transformer-lost-accuracy.md) therefore costs only what format 6 gained. A job that starts at chance level is exempt, as in format 5. The rule needs no reported metric.

## Results

`python -m experiments.penalized_fine_tuning`. An entry is the accuracy on the devices' data / on the features that they lack, as the mean of three seeds. The last three rows have four other seeds, and were run once, after the constants were chosen.

| Case | Format 5 | Before | With the rule |
|---|---|---|---|
| `adam-200` | 73.9 / 53.1 | 70.2 / 11.4 | 73.4 / 54.3 |
| `adam-20` | 72.6 / 58.0 | 72.4 / 51.0 | 72.4 / 57.8 |
| `adam-l1-200` | 40.3 / 22.3 | 48.2 / 52.3 | 56.9 / 51.3 |
| `sgd-200` | 74.4 / 64.4 | 78.7 / 58.9 | 78.7 / 58.9 |
| `slow-sgd-200` | 59.3 / 65.1 | 77.7 / 58.0 | 77.8 / 57.9 |
| `crosses-strong-20` at round 80 | 77.1 / 76.5 | 72.4 / 63.3 | 77.0 / 76.1 |
| `long-adam-200` (240 rounds) | 72.6 / 15.4 | | 72.6 / 25.5 |
| `fast-adam-100` | 71.4 / 13.6 | | 71.5 / 18.9 |
| `slow-adam-200` | 59.2 / 66.0 | | 71.5 / 44.9 |

In the last row the job learns much more and forgets more. At 60.6 on the new data it kept 69.1.

An earlier draft, which also counted the steps below the scheduled rate and had a limit of 5, changed six pretrained, converged and small-weight cases of `benchmarks.generality` by at most 0.14 points over 60 rounds.

## What failed

| Rule | `adam-200` | Why |
|---|---|---|
| A row's norm grows only within the bound | 47.9 / 47.8 | Wrong guess: only 3 to 15% of the delta's squared norm lies along its row |
| That, with the gain bounded | 71.2 / 53.0 | |
| Every step's norm within 0.4 of the bound | 71.9 / 57.8 | It also applies to SGD at a low rate |
| Counting the steps below the scheduled rate too | 73.3 / 53.0 | A device rate of 5e-5 gives equal, short steps for many rounds, and 15 tests of `test_low_device_rate.py` failed |
| A limit of 3; 5 | 73.3 / 52.8; 73.1 / 53.7 | No clear difference |

The reported loss separates the cases too: its fall per predicted decrease dropped from 9.4 to 0.5 with Adam, and from 11.9 to 8.0 with SGD. That was not built, because devices need not report a loss.

## Scattered unused values

With 3,000 updates, the penalty of a large unused weight exceeded the typical gradient, counted as [evidence of data](bugs/scattered-unused-values-are-erased.md), and lifted its bound.
A shrinkage that matches a penalty which many of the tensor's values share is no evidence any more. On six seeds of `crosses-3000`, the absent features keep 77.0 instead of 71.0 (format 5: 74.7).

Applying that common penalty unamplified in every wide matrix kept 77.5. But it also took the penalty from used values with a small gradient, which left the objective of `crosses-strong-20` on its used cells at 0.90 against 0.61 centrally, so it was dropped.
