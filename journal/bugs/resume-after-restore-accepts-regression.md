# The `job resume` after a restore accepted a regression

Status: fixed

Found by an independent tester (a model), who then released a version with 9 times the loss without a gate.

**Cause.** A restore pauses the job, and the resumption of a paused job accepts its regression.

**Fix.** A restore marks a running job's regression as unseen, so the first resumption only shows it.
A job that was already paused behaves as it would have without the restore.

**Cost.** Accepting it takes a second `resume`.

**Test.** `test_first_resume_after_a_restore_accepts_no_regression` in `tests/integration/cluster/backup/test_restore_conditions.py`.
