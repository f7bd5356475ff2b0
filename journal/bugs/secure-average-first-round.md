# A secure job published nothing if its first updates were far below `clip_norm`

Status: fixed

An independent tester (a model) predicted it from the code. With `reject_outliers = false`, `max_example_count = 1000` and the
default `clip_norm`, 24 devices with 10 examples needed norms above 0.034. Otherwise the round was abandoned for its rounding error, and
the job published nothing until the operator lowered either setting and rolled back.

The first round has no previous sum, so its scale must fit `clip_norm` times `max_example_count`. Normalizing it, as 0.5.0 did, would
publish a step that is not the mean. That round is still abandoned, but the job now stores the largest norm of its histogram.
The next plan for that model resolves such updates and clips none of them.

It costs one attempt. A fleet with too few other devices also needs a [repeat of its base](secure-job-needs-rollback.md).

The tests are `test_retry_resolves_updates_far_below_the_clip_norm` and `test_job_lowers_a_clip_norm_that_is_far_above_its_first_updates`.
