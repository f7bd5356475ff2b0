# A young model accepted the uploaded weights of a new app version

Status: fixed

The developers recorded with [the outlier rule](../outliers.md) that in a model's first 15 steps, `weights` rejections that cost the quorum turn the test off for one round.
A model that near zero can equal an honest delta, and the fleet would otherwise be refused for good.

The test now stays on if the rejections come from app versions other than those that set the limits, as it does for the other causes.
Without a new app version the two cases send the same values, like [a flipped sign](flipped-updates-are-accepted.md), so that round still accepts them.

`test_young_model_rejects_the_weights_of_a_new_build` in `tests/unit/core/aggregation/test_outliers.py` shows it.
