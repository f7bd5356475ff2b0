# One damaged object stopped every backup and the restore

Status: fixed

An independent tester (a model) flipped one bit on the disk of SeaweedFS. The restore restored nothing, and each backup stopped at that job, before the later ones (3 of 3
runs).

**Cause.** SeaweedFS sends status 200 and no body for an object whose CRC is wrong. That looked like an outage.

**Fix.** An object [counts as damaged](../object-store.md#absent-damaged-or-unreachable) if three reads make no progress while the store delivers another object. A backup
rewrites every blob that it cannot read, and continues with the other jobs while the store can list. A damaged lock expires like a held one.

**Cost and limits.** About 10 s of retries for each read of a damaged object. If only some of a store's disks are unreachable, their objects count as damaged: the restore
names them, exits with 1, and leaves the backup unchanged.

**Test.** `test_restore_names_a_damaged_object` and `test_failing_object_costs_no_other_job` in `tests/integration/cluster/backup/test_bucket_backups.py`.
`test_object_is_damaged_only_if_the_store_delivers_another` and `test_damaged_lock_expires` in `tests/integration/storage/test_objects.py`.
