# In a secure job, `adam`, `yogi` and plugins erased rows that no device changed

Status: fixed

An independent tester (a model) fine-tuned 64 of an embedding's 256 rows with `adam`. In 60 versions, the others moved by 128% of their norm, and their accuracy fell from 100% to 79%.

The rotation spreads a secure sum's rounding error over every value, and an optimizer that normalizes its input turns it into full steps.
The same error reached the controls, and constant averaged tensors beyond the exact sum's 262,144 values, which drifted by 0.0004% in 10 rounds.

In format 5, `core/aggregation/secure_noise.py` sets each value of the sum to 0 that is within a bound of that error, before any optimizer sees it.
Those values now stay equal. The trained tensors of `average` keep the unbiased mean, and a private job keeps its noise.

Cost: a real mean delta below about 7 standard deviations of the rounding error [can be lost](secure-noise-filter-freezes-small-deltas.md), and the decoding takes a few more passes over the sum.

Test: `tests/unit/core/secure/test_secure_noise.py`.
