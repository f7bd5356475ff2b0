# A secure job's first round is abandoned if its updates are far below `clip_norm`

Status: open

An independent tester (a model) predicted it from the code. With `reject_outliers = false`, `max_example_count = 1000` and the
default `clip_norm`, 24 devices with 10 examples need norms above 0.034. Otherwise the round is abandoned for its rounding error, and
the job publishes nothing until the operator lowers either setting and rolls back.

The first round has no previous sum, so its scale must fit `clip_norm` times `max_example_count`. Normalizing it, as 0.5.0 did, would
publish a step that is not the mean. A fix could pass the abandoned round's norms to the next plan, and also needs
[secure-job-needs-rollback](secure-job-needs-rollback.md) fixed. None was tried.

The test is `test_first_secure_round_publishes_updates_far_below_the_clip_norm`.
