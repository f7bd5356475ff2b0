# Servers that craft a secure round can isolate a device

Status: open

The [review](../secure-aggregation-review.md) lists the ways: a short time budget or a crafted model for the other devices, a narrow metric
range, and repeated outlier limits. Nearly equal models, or [over 9 sums of one](three-sums-of-one-model.md), also pass the [key holders' comparison](two-sums-of-one-model.md).

No bound on one value closes them. Honest devices get different budgets and model copies, so these cannot be bound. A device cannot tell a crafted
model, range or limit from a real one. A limit on retries is void, because servers choose the version numbers. Only noise that the devices
add hides one of them in every sum, and that is a new mechanism with its own cost in accuracy. None of this was implemented.

The test, of the metric range, is `test_narrow_metric_range_does_not_reveal_a_device` in `tests/unit/test_privacy_limits.py`.
