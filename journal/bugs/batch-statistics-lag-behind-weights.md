# Batch normalization's statistics lagged behind the amplified weights

Status: fixed

An independent tester (a model) trained a small CNN with Keras's default momentum of 0.99. Version 40 scored 73% to 79%, and 98.5% with the statistics of its batch. The gap had closed by version 80.
A perceptron repeats it at version 25, with 52.2% against 67.9%. With PyTorch's default of 10% per step, it has 66.8% against 67.6%.

**Cause.** Four local steps move such a statistic by 4% of its error, and an averaged tensor took the plain mean delta. The optimizer moves the weights many times as far as the devices do.

**Wrong guess.** We had argued that a fix needs the devices' momentum, since a fixed factor diverges with PyTorch's, and the true statistic moves with the weights and so spoils the ratio of two rounds' deltas.
That movement does raise the measured gain, but only until the deltas start to alternate, and the error then stays near one round's movement.

**Fix.** With the default optimizer, each moving mean and variance has a gain from 1 to 8, which is divided by the part of the previous mean delta that has disappeared (`core/optimizers/moving_moments.py`). The fixed point is unchanged.
Observers, counters and a vector quantizer's averages keep the mean delta, since they are no linear relaxation or must move in one ratio.

A cell is the range of six runs, in points of accuracy that the stored statistics lose against the test batch's. The perceptron has three normalizations, and its 12 devices take four steps, with and without skewed labels.

| Share per local step | Worst of 40 versions: before | Now | Mean of versions 21 to 40: before | Now |
|---|---|---|---|---|
| 1% (Keras) | 29 to 46 | 8 to 14 | 10 to 27 | 0.1 to 1.0 |
| 10% (PyTorch) | 6.1 to 9.5 | 1.6 to 3.5 | 0.0 to 0.6 | -0.1 to 0.3 |
| 50% | 1.6 to 3.4 | 1.6 to 5.1 | 0.0 to 0.3 | 0.0 to 0.4 |

| Not kept | Why |
|---|---|
| A limit of 32 | At version 25 it lost 0.4 to 0.7 points against -0.2 to 1.4, and it can overshoot four times as far. |
| A floor for each variance's value | The step was then no multiple of the delta, so the next gain was too high. After a change of momentum, the variances oscillated for five rounds. The floor now limits the tensor's gain. |

**Cost.** If all devices suddenly move their statistics by a far larger share, one version overshoots a mean by up to 7 times its error. A faulty device's clipped delta has the same gain.
The optimizer's state grows by the size of those tensors. Format 6 verifies without the gain, and an upgraded job starts at 1.

**Tests.** `tests/unit/core/optimizers/test_moving_moments.py`, and `test_batch_statistics_match_the_weights` in `test_trained_models.py` beside it.
