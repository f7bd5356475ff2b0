# One disk from before a restore stopped both healthy members for good

Status: fixed

An independent tester (a model) started one coordinator on its data directory from before the runbook's restore.

**Cause.** Witness counters named no cluster. The healthy members merged the earlier cluster's higher counters, and took their own disks for old.

**Fix.** The first voter writes a random cluster ID to etcd, and every disk and witness message carries it. etcd's own ID would not do,
since it follows from the addresses. Counters of another cluster are ignored. Its disk is refused and kept, as it may hold the only copy of a version.

**Cost.** The operator must move that directory aside.

**Test.** `test_disk_of_an_earlier_cluster_is_refused_and_kept` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.

**Failed attempt.** A disk of 0.5.0 has no ID, and was refused only while it knew higher counters than the others had. A second
tester (a model) waited until they had caught up. That verdict is now stored, and the ID of a cluster that a later release founded
says so, which refuses every disk of 0.5.0.
