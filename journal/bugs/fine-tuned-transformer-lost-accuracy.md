# The rule for biased deltas slows a transformer that is fine-tuned with SGD

Status: open

`pretrained-3-transformer` of seed 8821 had 51.75 at round 180 with commit 29126daf, against 52.55 in [format 6's first table](../format-6-runs.md) and 49.67 with d4def0b. A faster default may cost at most 0.5 points.
It has 52.23 with commit 9a55606d, which may be noise, since other cohorts change round 100 by 0.7.

**With format 7 it has 49.43,** because the benchmark's cohorts now give an early false alarm. That is chance: with two other sequences of cohorts, round 50 has 45.99 and 46.98,
against 46.26 and 46.98 with the earlier clipping, and none of those has an alarm.

**The cause** is a false alarm of the [rule for biased deltas](../biased-deltas.md), which the first table predates. While the model leaves its plateau, its agreement stays near 0.3, as it does with Adam on the devices.
A tensor's predicted decreases then sum to up to 9 times their maximum, where the limit is 4, and it returns to d4def0b's bounds for good.

Each row is one run. A cell is the mean of the ten versions up to that round.

| Run | Round 60 | 100 | 180 |
|---|---|---|---|
| 9a55606d | 47.36 | 51.04 | 52.23 |
| **Without the rule** | 47.35 | 51.32 | **52.54** |
| An early false alarm, on the embedding: a draft of 9a55606d with other cohorts | **42.56** | **45.44** | |
| An early false alarm, on most tensors: 9a55606d with plain copies in equally short rounds | **44.18** | | |
| d4def0b | 42.3 | | 49.67 |

So a late alarm costs about 0.3 points, and an early one most of format 6's gain. Two of about ten runs had an early one. Neither fell below d4def0b at round 60.

**Wrong guesses.** None of these explains the loss, or the lag at round 60, where [the first optimizer](../measured-step-bounds.md) had about 50.

| Turned off | Round 60 | 100 |
|---|---|---|
| Nothing, at 29126daf; with other cohorts | 47.82; 48.03 | 50.50; 51.17 |
| The published average | 47.76 | 50.47 |
| The [unamplified values without evidence](../value-evidence.md) | 47.56 | 51.07 |
| The cap of 3/16 on a fast device's rows, back to 1/2 | 48.07 | 51.05 |
| All three | 48.37 | 50.81 |

That lag comes with the short rounds. Round 60 has 51.09 with `short_round_count = 0`, and 50.90 with `download_differences = false`. Each lengthens the rounds and removes the coarse copies, and those two effects were not separated.

**What was tried.** All three changes fail tests of Adam in `tests/unit/core/optimizers/test_penalized_fine_tuning.py`.

| Change | Result |
|---|---|
| A limit of 10 | The embeddings grow 4.8 times, and the absent words lose 7.9 points against format 5 |
| A step whose agreement exceeds 0.5 adds nothing | With an L1 penalty, the gain over format 5 falls from over 10 points to 2 |
| A step adds nothing while the reported loss falls by half of its usual multiple of the predicted decrease | The transformer has 46.02 at round 70 instead of 43.57. With Adam, the embeddings grow 3.6 times, and the absent words lose 7.9 points |

The loss does separate the cases: that multiple falls from 15 to 6 in the transformer, and from 9 to 2 or less with Adam. But with Adam it probably shows the bias too late, since the comparison needs several noisy rounds.

To reproduce the alarm, run `python -m benchmarks.generality.regression DIRECTORY 8821-pretrained-3-transformer`. That takes 9 core-minutes.
`test_true_gradients_on_a_long_slope_are_not_taken_for_a_bias` in the same test file shows the false alarm on one matrix, as an expected failure. Its error after 60 rounds is 6.1, and 0.4 without the rule.
