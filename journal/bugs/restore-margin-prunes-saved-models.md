# A restore's lost versions displace saved models from the retention window

Status: open

An independent tester (a model) restored a job with `recent_version_count = 10` and a `--last-version` 20 above the backup's. Five of the latest ten saved models were pruned.
`job status` listed lost versions as kept, and counted their bytes as stored. The backup still has the models, and pinned ones are restored.

**Cause.** `apply_policy` and `JobUsage.stored_bytes` count version numbers, including those of lost versions, which have no model.

**Why it is open.** The policy is applied again at each later transition, so an exemption in the restore alone would not last. The job record would have to
list the lost ranges of every restore, and both the policy and the forecast would have to skip them. That change was not attempted.

**Test.** `test_lost_versions_do_not_displace_recent_models` in `tests/integration/test_restore_conditions.py`, an expected failure.
