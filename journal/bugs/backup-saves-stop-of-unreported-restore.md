# A periodic backup during a second restore left the job stopped if no device had reported a later version

Status: fixed

This remained from [an independent tester's (a model's) find](periodic-backup-makes-second-restore-stopped.md). If `backup create` ran between the stop and the deletion
of the runbook's "restore again", that directory restored the job as stopped, and it could not be resumed.

**Cause.** A backup holds one record of each job. Without a device's report, it cannot tell this stop from a final one, which a restore must keep.

**Fix.** The operator decides. The job is restored as stopped, and `job resume` continues it if the saved job was itself restored, this cluster has deleted it,
and `--last-version` is above its latest version. That command checks the arm and the entry job like those of a new job. A further `job stop` is permanent.

**Failed attempt.** Restoring such a job as paused [revived arms that were stopped for good](restore-revives-stopped-arm.md).

**Cost and limits.** The job's record has the new field `is_stop_revocable`. A final stop that meets all three conditions can be revoked too.
A private job with lost versions, one whose latest version is flagged, and one that 0.5.0 restored keep their stop. Saved withdrawals stay. The runbook's copy of the directory has neither the stop nor the withdrawals.

**Test.** `test_backup_during_a_second_restore_needs_no_device_report` in `tests/integration/test_restore_bounds.py`, and
`test_only_a_repeated_restore_with_a_higher_bound_has_a_revocable_stop` in `tests/unit/test_restore.py`.
