# `backup expire --all` deleted the archive of a later job with the same ID

Status: fixed

Found by an independent tester (a model).

**Cause.** It removed the ID's whole directory.

**Fix.** It keeps the manifests that the saved job does not list, and their ancestors.

**Cost and limits.** An archive of only a version 0 that both jobs share was still deleted, until [a later fix](expire-all-deletes-archive-of-restored-job.md).

**Test.**
`tests/integration/cluster/backup/test_damaged_backups.py::test_archive_is_never_deleted_by_a_coordinator_or_with_another_job`.
