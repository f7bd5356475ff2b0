# The retry with the earlier clip norm revealed a device whose data had changed

Status: fixed

An independent tester (a model) rolled back a secure job of 80 devices, whose model had BatchNorm statistics. One device's delta had changed, and the others repeated theirs exactly.
The difference of the two published versions had a cosine of 1.0000 with that change.

[An earlier fix](risen-norms-isolate-unclipped-device.md) caused it. Key holders refused the normalized round and named the earlier clip norm, which the retry then used.
That made the two plans equal, so an ordinary rollback reached [the leak of a repeated list](changed-data-isolates-device-in-equal-list.md).

That retry is removed. The round stays normalized and invites fewer devices, as after any other refusal. With the default quorum, a fleet of 120 devices continues,
and the cosine is below 0.1. Using the earlier clip norm for only the exact values was considered, but would still reveal the change of one device's statistics.

The cost is that a fleet [barely above its quorum](fleet-near-quorum-cannot-retrain-model.md) is blocked after such a refusal, until more devices join or an operator lowers `quorum`.
This includes the tester's job, whose quorum was its whole fleet. A retry omits at most half a quorum, so it also includes
50 devices with a quorum and a `min_effective_size` of 25. The default and the generated policies allow no quorum that low.

The test is `test_retry_of_a_normalized_round_does_not_repeat_the_earlier_sum` in `tests/integration/key_holder/test_secure_overlap.py`.
