# A release that a withdrawal had skipped prevented the deletion of its model's job

Status: fixed

An independent tester (a model) found it. Such a release could not be withdrawn either.

**Cause.** It still counted as one that a withdrawal could serve.

**Fix.** A withdrawal also withdraws the flagged and absent releases that it skips.

**Cost and limits.** Their models can then be pruned.

**Test.** `test_release_that_a_withdrawal_has_skipped_prevents_no_deletion` in `tests/integration/cluster/backup/test_restore_conditions.py`.
