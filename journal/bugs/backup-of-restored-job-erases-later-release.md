# The backup of a restored job erased a later release

Status: fixed

An independent tester (a model) restored a job from an older copy with the same versions. The periodic `backup create` exited with 0, and replaced the only record of a
release, its artifact's name and a pin (4 of 4 runs).

**Cause.** The command compared the last release numbers, and every restore moves that number to the Unix time.

**Fix.** It [compares contents](../backup-and-restore.md#when-a-record-may-be-replaced): releases by their files, pins, the guard's flags, evaluations and the provenance.
A restored job stores a digest of those in its source, so a later unpinning or withdrawal does not stop its backups. The refusal names the item.

**Cost and limits.** One more field in a restored job's record. A job that 0.6.0 has restored lacks it, and needs another directory if it lost a pin or a release before
its first backup.

**Test.** `test_job_from_an_older_copy_does_not_replace_the_record` and `test_commands_after_a_restore_do_not_stop_the_periodic_backup` in
`tests/integration/cluster/backup/test_last_copies.py`.
