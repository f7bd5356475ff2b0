# Widely spread norms can cost a secure job of plain averaging two sums

Status: fixed

This remained of [a find](median-retry-blocks-new-job.md) of an independent tester (a model). With `max_example_count = 10000`, 5 examples per device and log-normal norms,
the retry often clipped an update and failed. A small fleet then [waited for a rollback](secure-job-needs-rollback.md). No wrong version was published.

The retry's clip norm also set its scale, so it had to exceed every norm and still resolve their mean in 32 bits. Five rules for that one value each failed in at least 4 of 48 jobs.

It is fixed in part. A retry's clip norm is now 32 times the norm that its scale allows at the largest weights. Lighter devices can use that range. The listed weights and the histogram of norms
show afterwards whether an update can have been shortened or the sum can have overflowed, and such a round is abandoned like one that clipped. Key holders count such a scale as a clip norm.

These are the failures among 48 simulated jobs, with 100 devices and then 75:

| Examples per device | Sigma | Before | After |
|---|---|---|---|
| 5 | 1, 1.5, 2, 3 | 0, 8, 15, 29 | 0, 0, 0, 4 |
| 1 | 1, 1.5, 2, 3 | 15, 25, 36, 47 | 0, 0, 1, 17 |

The range of 32 bits is still finite, as the sigma of 3 shows. A job with `control_variates` gains nothing, because the histogram omits the controls.
Later rounds [keep that range while they need it](large-device-fails-every-round-after-retry.md). Others are unchanged, so widely spread norms still cost single sums.

**Fix.** The retry is deleted. The error is bounded before a round opens, and these settings are refused ([secure-rules](../secure-rules.md)).

The tests are `test_fixed_clip_norm_far_above_the_norms_is_refused_until_it_is_lowered`, with this bug's settings, and
`test_accepted_settings_publish_every_sum_within_the_error_bound`, with its norms.
