# A private evaluation was biased if slow devices lacked a metric

Status: fixed

An independent tester (a model) let devices on slow links lack the metrics. At epsilon 500, a loss of 5 was reported as 10.6 [9.4, 11.9] (2 of 2 runs).

**Cause.** With any noise, the divisor assumed that a device without a value has the mean weight. Slow devices have larger ones.

**Fix and cost.** The divisor is the summed weight word, as in [the bug of the threshold](private-evaluation-counts-nan-as-midrange.md).

**Test.** `test_private_mean_omits_the_weights_of_slow_devices_without_a_value` in `tests/unit/core/quality/test_verdict_properties.py`.
