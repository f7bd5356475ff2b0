# Concurrent blob writes used the disk reserve

Status: fixed

An independent tester (a model) gave a coordinator room for each blob of a version, but not for all. It used 31 MiB of
`min_free_disk_bytes`.

**Cause.** A version's blobs were checked and written in parallel, and a check reserved nothing.

**Fix.** A write that does not fit beside the pending ones waits for them, and is then checked exactly.

**Cost.** Writes to a nearly full disk run one at a time.

**Test.** `test_concurrent_writes_leave_the_reserve` in `tests/unit/storage/test_blob_store.py`.
