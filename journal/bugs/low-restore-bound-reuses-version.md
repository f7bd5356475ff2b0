# A restore with too low a `--last-version` can reuse a version number

Status: fixed

This is what remains of [an independent tester's find](low-restore-bound-spends-budget-twice.md). If fewer than two devices of the lost version
check in before the next publication, its number gets a second model, and a private job spends that round's budget twice.

**Why no fix exists within a cluster and its backup.** Take a backup of version n, restored with `--last-version n` into a new cluster. In the first history, the
lost cluster published nothing after the backup. In the second, it published k more versions, for any k, and none of their devices returns. Every disk that knew of
them is lost, so the new cluster has equal inputs in both histories, and gives its next version the same number m. With k = m - n, that number is reused. So no fixed margin is
safe, and only never publishing would be. The clock gives no usable bound, because rounds have no minimum duration. Likewise, a private job cannot both continue in the first history and stop in the second.

The evidence that can exist is used: the tombstone in the same cluster, and devices' reports. One report cannot suffice, because one lying device could
then pause every restored job. Anything more needs a counter in a service that outlives the cluster, and the `restore bounds` lines of the logs are that counter today.

**Fix.** The argument above was wrong about the clock: a version needs an etcd transaction and a synced blob, so no job publishes 1,000 a second.
[A restore now continues at the Unix time](../restore-numbering.md), and a private job stops unless a tombstone proves that nothing followed.

Test: `tests/integration/cluster/backup/test_restore_numbering.py::test_restore_reuses_no_version_that_no_device_reports`.
