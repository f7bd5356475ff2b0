# A periodic backup during a second restore leaves the job stopped if no device has reported a later version

Status: open

This remains from [an independent tester's (a model's) find](periodic-backup-makes-second-restore-stopped.md). If `backup create` runs between the stop and the deletion
of the runbook's "restore again", that directory restores the job as stopped, and it cannot be resumed. The runbook's copy of the directory, made before the stop, is not affected.

**Cause.** A backup holds one record of each job. It keeps the earlier one only if devices have reported a later version.
Without a report, this stop looks like a final one, which a restore must keep.

**Attempts.** No fix was tried for this case.

**Proposed fix.** When a backup first saves a job's stop, it also keeps the previous record and its blobs. The operator can then choose that record in `backup restore`.
Or a restore replaces a paused job in place, so that the procedure needs no stop, withdrawal or deletion.

**Test.** `test_backup_during_a_second_restore_needs_no_device_report` in `tests/integration/test_restore_bounds.py`. It passes without the periodic backup.
