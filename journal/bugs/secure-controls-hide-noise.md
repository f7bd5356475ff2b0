# A secure job with control variates counted pure noise

Status: fixed

An independent tester (a model) had 8 of 40 devices send Gaussian noise, and all were counted. A device measures the density over all values. Half of them
are controls, which count as about zero, so noise had 0.56 and stayed below the limit's floor of 0.65.

The leader now divides the reported densities by the root of the other values' share, and multiplies the devices' limit by it. Installed apps need no change.
A job that release 0.5.0 created does not scale its controls, and keeps its limit.

The test is in `tests/unit/core/secure/test_secure_density.py`.
