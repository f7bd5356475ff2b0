# A periodic backup during a second restore left the job stopped if no device had reported a later version

Status: fixed

This remained from [an independent tester's (a model's) find](periodic-backup-makes-second-restore-stopped.md). If `backup create` ran between the stop and the deletion
of the runbook's "restore again", that directory restored the job as stopped, and it could not be resumed.

**Cause.** A backup holds one record of each job. Without a device's report, it cannot tell this stop from a final one, which a restore must keep.

**Fix.** The restore decides, because it has more evidence. It discards a saved stop if the saved job was itself restored, this cluster has deleted it, and `--last-version` is above its latest version.
The job is then paused, as it is without that backup. Every other restore keeps the stop, and a private job with lost versions stays stopped.

**Cost and limits.** A final stop that meets all three conditions also becomes a pause. The job trains only after a `resume`.
A job that 0.5.0 restored has no sign of that, and keeps its stop. Saved withdrawals stay, so the operator releases the model again, or restores from the runbook's copy of the directory.

**Test.** `test_backup_during_a_second_restore_needs_no_device_report` in `tests/integration/test_restore_bounds.py`, and
`test_only_a_repeated_restore_with_a_higher_bound_discards_a_stop` in `tests/unit/test_restore.py`.
