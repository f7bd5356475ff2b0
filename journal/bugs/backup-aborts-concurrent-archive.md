# A backup made a concurrent archive fail

Status: fixed

Found by an independent tester (a model).

**Cause.** It deleted the temporary files of both commands.

**Fix.** An archive holds a shared lock on `archive.lock` during each write. A backup deletes temporary files only if it gets that lock exclusively, and does not wait for it.

**Earlier fix.** The archive had its own temporary directory, from which nothing deleted the files of a killed command.

**Cost and limits.** A backup during such a write leaves abandoned files to the next one. A backup command of 0.5.0 ignores the lock.

**Test.** `test_backup_spares_the_temporary_file_of_an_archive` and the next test in `tests/integration/cluster/backup/test_damaged_backups.py`.
