# `backup create` and `restore` exited with 0 after an archived manifest had disappeared

Status: fixed

This remained from [backup-ignores-damaged-archive](backup-ignores-damaged-archive.md), which an independent tester (a model) found.

**Cause.** A manifest that the directory had lost looked like one that was archived elsewhere.

**Fix.** The backup's file lists the ranges of archived manifests that the directory has. The next backup and a restore name each that was there, archived or not, and is now absent. Both finish, and exit with 1.

**Cost and limits.** One more listing for a job with an archive. A backup reports each loss once, since no command could repair it, and a permanent failure would hide later ones.
A manifest that no backup has seen there is not reported; `verify --archive` finds it.

**Test.** `test_absent_archived_manifests_are_named` in `tests/integration/cli/test_archives.py`.
