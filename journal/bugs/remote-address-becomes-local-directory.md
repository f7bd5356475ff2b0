# A remote address or an empty argument became a local backup directory

Status: fixed

An independent tester (a model) ran `backup create` with `user@host:/srv/b`, `s3:b/x`, `arn:aws:s3:::b` and an empty argument. Each exited with 0, and `job archive` had
the same check.

**Cause.** Only a first segment that was a whole URL scheme was refused.

**Fix.** A backup's or an archive's directory has no colon before its first slash, as in scp and rsync, unless in a time of day. An empty one and a network share are
refused too, also in the Python API.

**Cost and limits.** A relative directory with another colon in its first segment needs `./` before it.

**Test.** `test_remote_or_empty_address_is_no_backup_directory` in `tests/integration/cli/test_path_arguments.py`.
