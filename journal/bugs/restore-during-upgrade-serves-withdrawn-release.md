# A coordinator of 0.4.0 ignored `--serve-release`

Status: fixed

Found by an independent tester (a model).

**Cause.** The option was a field that 0.4.0 does not know.

**Fix.** The command sends the resulting history in the job record.

**Cost and limits.** That release has the time of the operator's machine.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_restore_into_release_0_4_serves_the_named_release`.
