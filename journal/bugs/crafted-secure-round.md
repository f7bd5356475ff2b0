# Servers that craft a secure round can isolate a device

Status: open

The [review](../secure-aggregation-review.md) lists the ways: a short time budget or a crafted model for the other devices, a narrow metric
range, and repeated outlier limits. Nearly equal models also pass the key holders' [rule of one sum per model](../secure-rules.md).

No bound on one value closes them. Honest devices get different budgets and model copies, so these cannot be bound. A device cannot tell a crafted
model, range or limit from a real one. A limit on retries is void, because servers choose the version numbers. Only noise hides one device in every sum.
In a private job the [key holders add it](../holder-noise.md) and withhold the metrics, which bounds all of these but the outlier limits, if the holders have `job_budgets`. A secure job without privacy has no bound.

One change was tried: devices clamped a metric to its range, so that all 150 counted. The others then add multiples of their known
weights, and the sum's remainder gave the one device's loss of 7.123 to nine decimals.

The test, of the metric range, is `test_narrow_metric_range_does_not_reveal_a_device` in `tests/unit/core/privacy/test_privacy_limits.py`.
