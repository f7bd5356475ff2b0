# A secure job's metric means count at most `max_example_count` examples per device

Status: open

A developer (a model) found this remainder of [the weights of a mean](metric-mean-ignores-example-counts.md). If half of the devices have 1,000 examples and a loss of 1, and the others 10 and a loss of 5, a secure job shows 3.0 and a plain one 1.04.
Its updates, gates and checks are not affected. Raising `max_example_count` changes the mean, but also the updates' weights.

**Cause.** A device weights its metrics before it masks them, with the capped weight of its update.

| Option, compared by reasoning | Why it was not built |
|---|---|
| Devices use their whole count for the metrics | The key holders' `min_effective_size` covers only the update's weight. One device with 10,000 examples among 999 with 1 would be 91% of the mean, which reveals its loss. |
| A second weight in the report's header, which holders check | It is private, and the likely fix. It changes the signed header, which installed apps cannot send, and one prolific device could then fail the round. |
| The leader scales each device's `metric_factor` by its count | The factor spans only 16 to 1, is per stratum, and is fixed before the device reports a count. |

**Test.** `test_mean_counts_more_examples_than_an_update_does` in `tests/unit/core/secure/test_secure_metrics.py`, an expected failure.
