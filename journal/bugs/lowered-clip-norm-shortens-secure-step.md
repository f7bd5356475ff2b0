# A lowered clip norm shortened one step of a secure average

Status: fixed

An independent tester (a model) raised all norms 200 times in a job of plain averaging, and one of 40 by another 40 times. One version had 0.475 times the mean delta.

A round was [abandoned only if its lowered clip norm shortened over a quarter of the updates](secure-clip-norm-is-mispredicted.md), and that count omitted the histogram's bin
that contains the clip norm. One clipped update can hold half of the mean.

A lowered clip norm is now a bound of the histogram's bins, so the count is exact, and one clipped update abandons the round. The clip norm also
fits the previous round's largest update, because a device with large updates would otherwise fail every round.

The same list under the retry's clip norm would reveal the clipped updates in the difference of the two sums. The key holders
[refuse it](changed-clip-norm-isolates-device.md), and [a smaller cohort](changed-device-blocks-repeated-base.md) follows.

A sudden large update costs one attempt. A small fleet also needs a repeat of its base, and one [barely above its quorum](fleet-near-quorum-cannot-retrain-model.md) is blocked.

The tests are `test_lowered_clip_norm_does_not_shorten_a_step`, `test_device_with_constantly_large_norms_fails_no_round` and
`test_list_with_one_clipped_update_is_not_unmasked_twice`.
