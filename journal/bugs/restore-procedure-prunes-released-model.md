# The runbook's restore deleted the released model from its source job

Status: fixed

An independent tester (a model) restored a job that served an old version of a running job with a retention policy. The withdrawal of step 2 removed the pin, the source
pruned the model, and the restore was refused (2 of 2 runs). The source's periodic `backup expire` would then have deleted the last copy.

**Cause.** A restore uploaded no model of another job, and `expire` looked only at the source's own record.

**Fix.** The restore [returns such a model](../backup-and-restore.md#a-released-model-that-its-job-has-pruned) from the backup to its job, and pins it there. `expire`
keeps every model that a saved job in the directory has released.

**Cost and limits.** A job's `kept_versions` can now grow. A restore that is interrupted after this step leaves the pin until the job is restored. Without
`--keep-models`, `expire` fails while any job's file in the directory is damaged.

**Test.** `test_restore_returns_a_released_model_to_the_job_that_pruned_it` in `tests/integration/cluster/backup/test_last_copies.py`.
