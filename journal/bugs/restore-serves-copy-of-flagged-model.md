# A restore that withdrew a missing release served a copy of a flagged model

Status: fixed

An independent tester (a model) found it. With `--withdraw-missing-releases`, devices got the restored job's version 0, whose source the guard had flagged.

**Cause.** The restored job's version records are not stored yet, so the restore compared its models only with its own flags. It also missed another job's copy of the restored job's flagged model, and a copy with other metadata.

**Fix.** The restore uses the search of `release withdraw`, over the cluster's jobs and the restored one.

**Cost and limits.** Such a restore reads some flagged models. It does not see the flags of a job that is restored later into another cluster.

**Test.** `test_withdrawal_of_a_missing_release_serves_no_copy_of_a_flagged_model` in `tests/integration/cluster/backup/test_restore_conditions.py`.
