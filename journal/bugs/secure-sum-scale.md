# A secure sum wrapped around its modulus, or was mostly rounding noise

Status: fixed

An independent tester (a model) found a published step with the wrong sign, and a first step that was 280% off. One dropout, or a
change of `clip_norm` or `max_example_count`, also blocked a job.

The scale was predicted from the previous sum, and the overflow test assumed that wrapped words are uniform. The scale now fits
the largest possible sum. At publication, the listed weights must rule out an overflow and a rounding error above 1%. Settings
that 32 bits cannot serve are refused.

A value has 24 or 32 bits instead of 16. A round that is not normalized is abandoned, with advice, if its updates are too
small for its clip norm ([secure-average-first-round](secure-average-first-round.md)). A modified app can now move a sum as far as all clipped updates together.

The tests are in `tests/unit/core/aggregation/test_sum_precision.py`.
