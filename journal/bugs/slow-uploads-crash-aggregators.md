# An aggregator without a free descriptor exited when it read the network counters

Status: fixed

An independent tester (a model) sent slow uploads to aggregators with a hard limit of 4,096 descriptors. Both exited with
`Too many open files: '/proc/net/dev'`.

**Cause.** Spilled uploads used up the descriptors, and the task that samples the counters did not handle the error.

**Fix.** The sample is skipped, at no cost. The exhaustion itself has [its own fix](descriptor-limit-excludes-devices.md).

**Test.** `test_health_sampling_continues_after_descriptor_exhaustion` in `tests/unit/aggregator/test_descriptor_limit.py`.
