# In a secure job with a tiny local rate, controls dominated the norm

Status: fixed

A developer (a model) found that [the bug in plain jobs](controls-dominate-the-norm.md) remained with secure aggregation. The device measured and clipped its whole
delta, with controls at a fixed scale of 1/256. If the local rates totaled under about 0.0001, a minority that sent controls was rejected as outliers.

The Python client, which alone sends controls, now measures its delta without them, and shortens them to what the other tensors leave of the
clip norm. The plan lowers their scale as the base's controls outgrow the clip norm, until they fit. With 2 to 56 of 64 devices sending controls, at rates
down to 1e-7, no device is rejected and every step is within 5% of the mean.

The cost is a slower start: the controls reach the mean gradient within 2 rounds at a rate of 0.001, 4 at 2e-5 and 8 at 1e-7, instead of 1.
The adapted scale alone was tried, because it reaches [installed apps](installed-apps-limit-secure-statistics.md). At 2e-5 it still rejected 8 of them for one round, and at 1e-7 for good.

The tests are the secure ones in `tests/unit/core/aggregation/test_delta_parts.py`.
