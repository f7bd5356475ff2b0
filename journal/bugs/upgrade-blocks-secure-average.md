# The upgrade blocked a secure job with a fixed clip norm

Status: fixed

An independent tester (a model) upgraded a secure job of 0.5.0 with the settings of plain federated averaging. Its devices had 10
examples of 1,000 and norms of 0.02. Every round was then abandoned for its rounding error.

Format 5 scales the words for `clip_norm` times `max_example_count`, and without `adaptive_clipping` nothing lowered that product.
Such a round now lowers its clip norm just until a sum like the previous one has an error of 0.25%. Format 4 has stored that sum's
norm, so this covers the first round after the upgrade. The checks of overflow and rounding are unchanged.

In those rounds, an update above the lowered norm is clipped although it is below `clip_norm`. The lowered norm is at least 32 times
the 90th percentile of the previous norms, and the manifest's plan has it.

The tests are those with `fixed_clip_norm` in `tests/unit/core/aggregation/test_sum_precision.py`.
