# A periodic backup during a second restore leaves the job stopped if no device has reported a later version

Status: fixed

This remains from [an independent tester's (a model's) find](periodic-backup-makes-second-restore-stopped.md). If `backup create` runs between the stop and the deletion
of the runbook's "restore again", that directory restores the job as stopped, and it cannot be resumed. The runbook's copy of the directory, made before the stop, is not affected.

**Cause.** A backup holds one record of each job. It keeps the earlier one only if devices have reported a later version.
Without a report, this stop looks like a final one, which a restore must keep.

**Attempts.** Two were implemented and undone. Both applied to a restored job that was deleted, and restored again with a higher bound.

1. The restore paused the job. That [revived an arm whose stop was final](restore-revives-stopped-arm.md).
2. The job stayed stopped, but `job resume` was accepted. That also revokes a final stop, which is promised to be permanent.

The two stops leave the same records, so only a new command could distinguish them, such as a restore that replaces a paused job in place.
No version is lost: a new job can continue the model as its `[source]`.

**Fix.** [A restore has no bound that can be too low](../restore-numbering.md), so the runbook's "restore again" and its temporary stop are gone, with their test. Every stop is final.

**Limit.** An operator who chooses to restore into the running cluster still stops the job to delete it, and a periodic backup saves that stop. The runbook copies the directory first.

**Test.** `tests/integration/cluster/backup/test_restore_numbering.py::test_periodic_backup_between_two_restores_keeps_the_job_resumable` has a backup between two restores,
and `test_restored_stopped_arm_reserves_no_devices` keeps a stop final.
