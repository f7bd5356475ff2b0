# A backup exited with 0 without the models of a job that was created again

Status: fixed

An independent tester (a model) deleted and created a job during its backup. The record listed 36 to 38 of 41 models as pruned, and the command exited with 0 (2 of 2
runs).

**Cause.** The new job answered `not_found` for each remaining blob, which counted as a prune.

**Fix.** After each such answer, and after reading evaluations, the command compares the job's salt. With another one it writes no record, and exits with 1.

**Cost and limits.** One small request for each blob that expires during a backup.

**Test.** `test_job_that_is_created_again_meanwhile_is_not_saved_as_pruned` in `tests/integration/cluster/backup/test_backup_races.py`.
