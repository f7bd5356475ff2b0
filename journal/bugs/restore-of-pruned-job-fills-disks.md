# The restore of a pruned job filled the disks, and left its uploads

Status: fixed

Found by an independent tester (a model). A job of 64 MiB left 240 MiB of uploads, which no command could delete.

**Cause.** Without a retention policy, a restore undid every prune, whatever the size.

**Fix.** It undoes prunes only if the job then fits in half of the coordinators' free space, so a mistaken prune can still be undone.
`job delete` discards the uploads of a restore that has created no job.

**Cost and limits.** One more upload. A coordinator up to 0.5.0 reports no free space, and gets every model.
The coordinator that answers `job delete` must have some of the uploads.

**Tests.** `test_restore_undoes_no_prune_without_disk_space` and `test_delete_discards_the_uploads_of_an_interrupted_restore` in `tests/integration/cluster/backup/test_restore_conditions.py`.
