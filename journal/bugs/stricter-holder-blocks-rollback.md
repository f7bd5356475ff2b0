# The manual omitted that one stricter key holder can block a job after a rollback

Status: fixed

An independent tester (a model) gave one key holder a `min_effective_size` of 50, and the others 25. After a rollback, 100 devices with a quorum of 60 were `blocked` until that holder stopped.

The behaviour is intended and unchanged. [One holder's refusal binds](holder-restarts-hide-combination.md), and this fleet
[cannot omit 50 devices](fleet-near-quorum-cannot-retrain-model.md). The round's reason names the holder and its value, and docs/security.md now says so.

`test_refusal_of_a_stricter_holder_names_it_and_its_minimum` checks the reason.
