# Metric means were not weighted by example counts

Status: fixed

An independent tester (a model) had ten devices with 1,000 examples report a loss of 1, and ten with 10 examples a loss of 5. The export showed 3.0 instead of 1.04 (2 of 2 runs).

**Cause.** A metric had the update's cap, `max_example_count`, whose default is 4.

**Fix.** A metric counts up to 10,000 examples, which still bounds the effect of a false count. The updates' weights and all stored versions are unchanged.

**Cost and limits.** A mean is noisier if a few devices have most examples, and the time budget follows that mean. A secure job keeps the update's cap, as the manual now says: its devices weight their metrics before
they mask them, with the one cap that also bounds their update, so no server can change it.

**Test.** `test_mean_counts_more_examples_than_an_update_does` in `tests/unit/core/aggregation/test_metric_weights.py`.
