# A restore silently dropped earlier releases of a job that was not restored yet

Status: fixed

Found by an independent tester (a model).

**Cause.** Only a served release caused a refusal.

**Fix.** Every release that is not withdrawn does.

**Cost and limits.** Two jobs that each released a version of the other need `--withdraw-missing-releases`.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_restore_refuses_to_drop_an_earlier_release`.
