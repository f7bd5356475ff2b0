# A stopped arm was restored as paused

Status: fixed

An independent tester (a model) stopped, saved and deleted an arm that had been restored once, and restored it with a margin on `--last-version`.
It took its devices back, so its entry job published nothing. If a successor had its arm, the restore was refused.

**Cause.** [An earlier fix](backup-saves-stop-of-unreported-restore.md) took the margin as a sign that the stop was not final, and a paused job has a reservation and routes.

**Fix.** That fix was undone, so a restore keeps every saved stop.

**Cost.** The earlier bug is open again.

**Test.** `test_restored_stopped_arm_reserves_no_devices` in `tests/integration/cluster/backup/test_restore_numbering.py`.
