# A rollback with a lower local rate revealed the one clipped device

Status: fixed

An independent tester (a model) rolled a secure job of plain averaging back, and halved `training.learning_rate`. One of 60 devices exceeded `clip_norm`.
A scaled difference of two versions was its update.

Key holders [compared only the clip norms](changed-clip-norm-isolates-device.md) of two equal lists, but halving every delta is equivalent to doubling the clip norm.

They now store a digest of the plan's fields that determine a device's part of the sum: the training settings, the tensor rules and every clip norm.
A list may repeat an earlier one only with an equal digest. Devices verify those fields.

A fleet that repeats its list exactly after any such change loses one round, and then trains with [a smaller cohort](changed-device-blocks-repeated-base.md). So does a second job
that starts from the same model with other settings. A fleet [barely above its quorum](fleet-near-quorum-cannot-retrain-model.md) is blocked.

The test is `test_second_job_with_the_same_tensors_cannot_isolate_a_device[training]`.
