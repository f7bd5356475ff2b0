# Averaged tensors did not get the weighted mean delta

Status: fixed

An independent tester (a model) found secure batch-norm variances up to 360 times too large, small variances that never changed in
a plain job, and a counter of 10 instead of 4 after a normalized round. A large counter also dominated the norm.

These tensors shared the rounding and normalization of the trained ones, with one factor per tensor. They now have a second sum:
three limbs in a plain sum, and two tail words in a masked report. A factor per value was rejected, because it would give honest
updates heavy-tailed norms.

The first version of the tail words let servers isolate a device: with crafted weights, the low bits of the exact sum were its values. A device
now adds noise of its base value's float32 precision (`test_crafted_weights_do_not_isolate_a_device_in_the_exact_sum`).

A masked upload grows by 16 bytes per averaged value, and needs a current client; an older one is refused at its check-in. Secure jobs
that 0.5.0 created, and values beyond the first 262,144, keep the shared sum.

The test is `test_each_tensor_gets_the_weighted_mean` in `tests/unit/core/aggregation/test_sum_precision.py`.
