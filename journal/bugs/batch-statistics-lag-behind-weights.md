# Batch normalization's statistics lag behind the amplified weights

Status: open

An independent tester (a model) trained a small CNN with Keras's default momentum of 0.99. Version 40 scored 73% to 79%, and 98.5% with the statistics of its batch. The gap had closed by version 80.
A perceptron repeats it at version 25, with 52.2% against 67.9%. With PyTorch's default of 10% per step, it has 66.8% against 67.6%.

**Cause.** Four local steps move such a statistic by 4% of its error, and an averaged tensor takes the plain mean delta. The optimizer moves the weights many times as far as the devices do.

**Options, by reasoning.** The server would have to divide the delta by the share that the devices moved, which follows from their momentum and their step count. It knows neither.
A fixed factor of 10 would overshoot PyTorch's default threefold and diverge. The ratio of two rounds' deltas does not give the share either, because the true statistic moves with the weights.
A fix therefore needs the momentum from the app or the model's metadata, which neither has today. A momentum of 0.9 avoids the bug.

**Test:** `test_batch_statistics_match_the_weights` in `tests/unit/core/optimizers/test_trained_models.py`, an expected failure.
