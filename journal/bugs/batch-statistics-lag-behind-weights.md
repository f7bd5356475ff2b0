# Batch normalization's statistics lag behind the amplified weights

Status: open

An independent tester (a model) trained a small CNN with Keras's default momentum of 0.99. Version 40 scored 73% to 79%, and 98.5% with the statistics of its batch. The gap had closed by version 80.
A perceptron repeats it at version 25, with 52.2% against 67.9%. With PyTorch's default of 10% per step, it has 66.8% against 67.6%.

**Cause.** Four local steps move such a statistic by 4% of its error, and an averaged tensor takes the plain mean delta. The optimizer moves the weights many times as far as the devices do.

**Attempt.** A fixed factor diverges with PyTorch's momentum, so commit bf048833 measured one. Each moving mean and variance had a gain from 1 to 8, which was divided by the part of the previous mean delta that had disappeared.
We had expected the movement of the true statistic to spoil that ratio, but it worked on uniform fleets.

A cell is the range of six runs, in points of accuracy that the stored statistics lose against the test batch's. The perceptron has three normalizations, and its 12 devices take four steps, with and without skewed labels.

| Share per local step | Worst of 40 versions: mean delta | With the gain | Mean of versions 21 to 40: mean delta | With the gain |
|---|---|---|---|---|
| 1% (Keras) | 29 to 46 | 8 to 14 | 10 to 27 | 0.1 to 1.0 |
| 10% (PyTorch) | 6.1 to 9.5 | 1.6 to 3.5 | 0.0 to 0.6 | -0.1 to 0.3 |
| 50% | 1.6 to 3.4 | 1.6 to 5.1 | 0.0 to 0.3 | 0.0 to 0.4 |

**It was removed, because it ruined other jobs.** The gain assumes that the share is equal in consecutive rounds, and that the devices' statistic is the right one. A cell is the worst accuracy of versions 41 to 80, as the mean of three seeds.

| Fleet | Mean delta | With the gain |
|---|---|---|
| 3 devices, with skewed labels and a share of 10% per step | 49.3 | 48.8 |
| 3 devices, which take 1 to 40 steps | 62.0 | 58.4 |
| 12 devices, a quarter of them with 50% per step and the others with 1% | 64.0 | 57.8 |
| The same with 3 devices | 58.9 | **17.5** |
| A tester's (a model's) Keras job with [features that are constant per user](moving-variance-omits-differences-between-devices.md): version 36 of one run on a cluster | 90.8 | **24.6** |

That tester also gave a trained PyTorch model 20 local steps and inputs whose mean oscillates over 12 rounds. The drift made the deltas agree although a gain of 1 was right, and version 40 had 40% instead of 89%.

A fix needs each device to report its batches' statistic instead of a step toward it, which the adapters could derive from the momentum and the step count. A momentum of 0.9 avoids the bug.

**Test:** `test_batch_statistics_match_the_weights` in `tests/unit/core/optimizers/test_trained_models.py`, an expected failure.
