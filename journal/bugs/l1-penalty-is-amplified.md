# The default optimizer amplified the devices' L1 penalty in large rounds

Status: fixed

With 3,000 updates, an L1 penalty worth 0.15% changed a vector's unused weights by 61% in 60 rounds, and an elastic net those of a table by 28%.
No fit covered either, and the step bound grows with the root of the update count. The tests had 20 devices.

Format 6 has [one fit for every penalty](../device-penalties.md). `tests/unit/core/optimizers/test_device_penalties.py` runs each at 20 and at 3,000 updates.
