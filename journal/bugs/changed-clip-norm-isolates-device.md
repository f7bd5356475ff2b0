# A rollback with a lower clip norm revealed the device that it clipped

Status: fixed

An independent tester (a model) rolled a secure job of plain averaging back, and lowered `clip_norm` below the norm of one of 60 devices. The difference of two versions was its update.

Key holders [accepted proportional lists](two-sums-of-one-model.md), although the clip norm scales an update too.

They now store each list's clip norm. If two differ, the squared weights that no multiple of the first list cancels must equal those of about a quarter of `min_effective_size` devices.
A check by the coordinators was implemented first and then removed, because it covered only the automatic retry.

A fleet that repeats its list exactly now needs [a smaller cohort](changed-device-blocks-repeated-base.md) after any change of the clip norm, also one that clips nobody. If it
[has none](fleet-near-quorum-cannot-retrain-model.md), it is blocked. The rule was later extended to [training settings](lowered-rate-isolates-clipped-device.md) and
[normalized rounds](normalized-round-isolates-unclipped-device.md).

The tests are `test_second_job_with_the_same_tensors_cannot_isolate_a_device` and `test_other_clip_norm_needs_other_devices`.
