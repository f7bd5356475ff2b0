# Two concurrent role updates froze every tensor

Status: fixed

An independent tester (a model) sent two changes that were each valid. Both succeeded, and the job published copies of version 0.
The roles were checked once, outside the loop that applies a change to the newest record. The command now fails with a retryable
error if the role settings differ from those that it checked, and its retry checks them again.

The test is `test_concurrent_role_updates_cannot_freeze_every_tensor` in `tests/integration/coordinator/test_setting_checks.py`.
