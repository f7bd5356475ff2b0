# A restore's lost versions displace saved models from the retention window

Status: fixed

An independent tester (a model) restored a job with `recent_version_count = 10` and a `--last-version` 20 above the backup's. Five of the latest ten saved models were pruned.
`job status` listed lost versions as kept, and counted their bytes as stored. The backup still has the models, and pinned ones are restored.

**Cause.** `apply_policy` and `JobUsage.stored_bytes` count version numbers, including those of lost versions, which have no model.

**Why it stayed open.** The policy is applied again at each later transition, so an exemption in the restore alone would not last. The job record would have to
list the lost ranges of every restore, and both the policy and the forecast would have to skip them.

**Fix.** The job record now [lists the skipped ranges](../restore-numbering.md), and the policy and the forecast count versions by index.
Placeholders that earlier releases have stored still count.

**Test.** `tests/integration/cluster/backup/test_restore_numbering.py::test_lost_versions_do_not_displace_recent_models`, and `tests/unit/core/test_numbering.py`.
