# Old and current apps that all sent controls made a secure step 43 times too long

Status: fixed

An independent tester (a model) ran the SDK of 0.5.0 on half of 40 devices, at a local rate of 2e-5. Since [an earlier fix](secure-job-rejects-devices-with-controls.md),
current apps measured their norm without controls, and old apps with them, 195 times higher. A normalized round restored the mean of both.

In a normalized round that invites an old app, current apps now measure the whole delta too. They recognize it by the absence of `max_summed_norm`.
The tester's steps are 0.97 to 1.08 times the mean.

The cost is that such a round again needs [controls from all apps or from none](installed-apps-limit-secure-statistics.md) at a tiny rate. A far smaller scale of the controls
was rejected, because one faulty device could then corrupt them. So was freezing them in that round, because the next one would reject the old apps.

The test is `test_secure_step_is_the_mean_if_installed_and_current_apps_send_controls` in `tests/unit/core/aggregation/test_delta_parts.py`.
