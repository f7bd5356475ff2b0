# A fleet barely above its quorum cannot train a model again after one device has changed

Status: limit

An independent tester (a model) had 60 devices, a quorum of 50 and a `min_effective_size` of 25. After a lost sum, one device's example count changed.
The job stays `blocked` until more devices join or an operator lowers `quorum`, as its status advises.

[A smaller cohort](changed-device-blocks-repeated-base.md) was implemented, and does not suffice here. Every list of 50 of these devices differs from the lost one in 1 to 11 of them, so
its sum would reveal a group below the holders' minimum. Other weights would publish another mean, and a perturbed model would only hide the same difference from the holders.

A rollback blocks such a fleet even with an equal list, if its norms or averaged tensors [could isolate a device](risen-norms-isolate-unclipped-device.md) in the normalized round.
[A retry with the earlier clip norm](clip-norm-retry-isolates-changed-device.md) avoided that, but leaked.

**Limit.** No fleet trains a model twice any more ([secure-rules](../secure-rules.md)). One that has too few other devices is `blocked`, and its status says why.
[Limits of a secure job](../../docs/security.md#limits-of-a-secure-job) states that.

`test_fleet_of_one_quorum_continues_after_a_lost_sum` shows it as an expected failure. The status is checked by `test_fleet_of_one_quorum_is_blocked_with_its_cause_after_a_lost_sum` and `test_job_is_blocked_only_after_a_larger_cohort_was_tried`.
