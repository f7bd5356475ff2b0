# A retried command took effect again, in a later job with the same ID or after 4,096 others

Status: fixed

Found by an independent tester (a model). A retried prune deleted the new job's models.

**Cause.** `job delete` deleted the idempotency keys, and the leader deleted all but the last 4,096.

**Fix.** A deletion keeps the keys and adds its own. An expired key leaves a 64-bit fingerprint, and a command with such
a key is refused.

**Cost and limits.** etcd keeps a deleted job's keys, and 9 bytes for each older command. A command needs one more read.
A coordinator up to 0.5.0 still deletes keys.

**Test.** `test_repeated_command_does_not_change_a_later_job_with_the_same_id` and
`test_only_the_oldest_keys_expire_and_are_then_refused` in `tests/state_machine/test_idempotency.py`.
