# A stopped arm was restored as paused

Status: fixed

An independent tester (a model) stopped, saved and deleted an arm that had been restored once, and restored it with a margin on `--last-version`.
It took its devices back, so its entry job published nothing. If a successor had its arm, the restore was refused.

**Cause.** [An earlier fix](backup-saves-stop-of-unreported-restore.md) took the margin as a sign that the stop was not final, and a paused job has a reservation and routes.

**Fix.** A restore keeps every saved stop. Only `job resume` can revoke one, after the usual checks of the arm and the entry job.

**Cost.** None beyond that of the earlier fix.

**Test.** `test_restored_stopped_arm_reserves_no_devices` in `tests/integration/test_restore_bounds.py`.
