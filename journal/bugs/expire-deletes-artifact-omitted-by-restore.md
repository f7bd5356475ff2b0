# What a restore from a damaged copy omitted was then deleted from the intact backup

Status: fixed

An independent tester (a model) found this. After `--withdraw-missing-releases`, the periodic commands deleted the only intact artifact. The tester's two leads also reproduced: the pin of an omitted model was erased, and intact sums were deleted.

**Cause.** A restore's omissions looked like an operator's commands. Only models were recorded.

**Fix.** The restored job records every omission. A backup refuses to replace a record whose omitted release or pin is intact in that directory. `expire` keeps omitted sums and states until the job would have dropped them itself.

**Cost and limits.** The job record gains `omitted_ranks` and `omitted_sum_range`. The intact directory refuses that job until it is restored from there, also if the release was withdrawn only because its model's job was not restored.

**Test.** `test_item_that_a_restore_omitted_stays_where_it_is_intact` and `test_sums_that_a_restore_omitted_expire_at_their_own_time` in `tests/integration/cluster/backup/test_last_copies.py`.
