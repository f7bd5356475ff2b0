# An archive in a coordinator's data directory lost every copy

Status: fixed

Found by an independent tester (a model).

**Cause.** The coordinator's own files were taken for the archived copies.

**Fix.** Archives and backups refuse such a directory.

**Cost and limits.** None known.

**Test.**
`tests/integration/cluster/backup/test_damaged_backups.py::test_archive_is_never_deleted_by_a_coordinator_or_with_another_job`.
