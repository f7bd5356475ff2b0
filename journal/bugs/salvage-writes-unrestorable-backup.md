# `backup salvage` exited with 0 and wrote a backup with a gap in its versions

Status: fixed

Found by an independent tester (a model), with one flipped bit in the etcd key of a version record. The restore refused the job.

**Cause.** A page of records was rebuilt only if reading it failed, and an absent key is no failure.

**Fix.** A backup or salvage rebuilds each page that does not hold exactly its versions. No backup file with a gap is written.

**Cost.** The rebuilt records of that page have no publication time, which the command reports with exit code 1.

**Test.** `tests/integration/cluster/backup/test_salvage.py::test_version_with_a_damaged_key_is_restored_and_periodic_backups_continue` and
`test_backup_with_a_gap_in_its_versions_is_not_written`.
