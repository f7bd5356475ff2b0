# A backup made a concurrent archive fail

Status: fixed

Found by an independent tester (a model).

**Cause.** It deleted the temporary files of both commands.

**Fix.** An archive has its own temporary directory.

**Cost and limits.** A killed archive command can leave files in it.

**Test.** `tests/integration/test_damaged_backups.py::test_backup_spares_the_temporary_file_of_an_archive`.
