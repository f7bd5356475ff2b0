# A wide metric range gives a wrong mean

Status: fixed

An independent tester (a model) set `loss = [0, 1e9]`, and a loss of 0.4 was published as 0. Each value was rounded to 2^-30 of the range, so that the sums fit in 64 bits.

From format 5 on, the step is 2^-96 of the range, and checkpoints store these sums as JSON. In a secure job the devices round, so a
new job or a change of `[metrics]` is refused there if a range is wider than 1e6.

`test_mean_does_not_depend_on_the_range` in `tests/unit/core/aggregation/test_metric_weights.py` shows it.
