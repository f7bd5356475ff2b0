# One 404 from a gateway made a restore omit the last version

Status: fixed

An independent tester (a model) had a proxy answer one read with a plain 404. The job was restored at version 2 of 3, and the message called the intact version 3 damaged
(3 of 3 runs).

**Cause.** Every 404 counted as an absent key. A directory had the same fault: any error of a read, such as a stale NFS handle or a missing permission, counted as damage,
and a listing omitted what it could not read.

**Fix.** An object is absent only with the code `NoSuchKey`. A file is damaged only with wrong bytes, `EIO`, `EBADMSG` or `EISDIR`. Anything else fails the command, which
restores and deletes nothing.

**Cost and limits.** A store that answers 404 without that code cannot be used.

**Test.** `test_404_of_a_gateway_is_not_an_absent_object` in `tests/integration/storage/test_objects.py`. `test_restore_omits_nothing_because_of_the_store` in
`tests/integration/cluster/backup/test_bucket_backups.py`. `test_unreachable_file_is_not_taken_for_a_damaged_one` in
`tests/integration/cluster/backup/test_last_copies.py`.
