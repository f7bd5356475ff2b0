# A secure job with a fixed clip norm stalled after a lower rate, and clipped every update after a rollback

Status: fixed

Two independent testers (models) lowered the local rate tenfold, and every later round was abandoned for its rounding error, also after a rollback. Turning
`adaptive_clipping` off did the same. One of them rolled a converged job back to version 0, and it published 2% of the mean delta.

Such a job [lowers its clip norm](upgrade-blocks-secure-average.md) by a prediction from the last published sum. The prediction ignored changed settings and
restored models, no failed round corrected it, and nothing checked that it was not too low.

A round is now also abandoned if the lowered norm clips over a quarter of its updates. After either failure, the next plan for that model follows from the
failed round's histogram. The known causes need no failure: a change of `[training]` gets 16 times the margin, a rollback takes the norms of the round that trained the restored model, and
adaptive rounds record their sum's norm too.

An unforeseen change costs one attempt, and a small fleet a [repeat of its base](secure-job-needs-rollback.md).

The tests are `test_rollback_restores_the_clip_norm_that_fits_its_model`, `test_round_that_a_lowered_clip_norm_has_shortened_is_retried`, and
the two `publishes_the_mean_after` tests in `tests/unit/core/aggregation/test_sum_precision.py`.
