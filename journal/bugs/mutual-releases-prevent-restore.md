# Jobs that had released each other's models could not be restored

Status: fixed

Found by an independent tester (a model). Each restore asked for the other job first.

**Cause.** A restore needed the job of every released model to exist.

**Fix.** The command finds such cycles in the backup, and checks that it has those models intact. The cluster then keeps these releases,
and the command names the job to restore next.

**Cost.** Until that restore, devices cannot download the released model.

**Test.** `test_jobs_that_release_each_other_are_restored` in `tests/integration/cluster/backup/test_restore_conditions.py`.
