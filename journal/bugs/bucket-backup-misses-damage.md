# A periodic backup to a bucket did not notice a damaged model

Status: fixed

An independent tester (a model) flipped one bit of a released model on the disk of SeaweedFS. Two backups exited with 0, while the cluster still had the intact model (2
of 2 runs). A backup that was copied into a bucket was likewise never read.

**Cause.** A blob that was older than the job's file counted as intact.

**Fix.** That rule is deleted. Every run reads every retained blob, eight at a time, and repairs it, as in a directory.

**Cost and limits.** Each run downloads what the cluster retains, which a provider may bill, and rewrites what a lifecycle rule has made unreadable. [The cheaper
options](../object-store.md#what-a-periodic-backup-reads) exit with 0 beside damage.

**Test.** `test_periodic_backup_repairs_damage_and_writes_nothing_else` in `tests/integration/cluster/backup/test_bucket_backups.py`. It replaces a test that required the
omission of those reads.
