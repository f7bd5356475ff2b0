# A fleet barely above its quorum cannot train a model again after one device has changed

Status: open

An independent tester (a model) had 60 devices, a quorum of 50 and a `min_effective_size` of 25. After a lost sum, one device's example count changed.
The job stays `blocked` until more devices join or an operator lowers `quorum`, as its status advises.

[A smaller cohort](changed-device-blocks-repeated-base.md) was implemented, and does not suffice here. Every list of 50 of these devices differs from the lost one in 1 to 11 of them, so
its sum would reveal a group below the holders' minimum. Other weights would publish another mean, and a perturbed model would only hide the same difference from the holders.

A rollback blocks such a fleet even with an equal list, if its norms or averaged tensors [could isolate a device](risen-norms-isolate-unclipped-device.md) in the normalized round.
[A retry with the earlier clip norm](clip-norm-retry-isolates-changed-device.md) avoided that, but leaked.

The test is `test_fleet_of_one_quorum_continues_with_a_changed_weight` in `tests/integration/test_secure_overlap.py`.
