# After one start with release 0.5.0, a coordinator's own disk was refused as another cluster's

Status: fixed

An independent tester (a model) ran 0.5.0 for 8 s on one coordinator of a cluster that a later release had founded. It never became ready again, and a cluster of two stayed down.

**Cause.** 0.5.0 rewrites `etcd/state.json` without the cluster ID, and such a cluster [refused every disk of 0.5.0](disk-of-earlier-cluster-stops-cluster.md).

**Fix.** `etcd/data/member/owner.json` has a checksummed copy of the coordinator's name and cluster ID, which completes a state of 0.5.0.
Every release deletes it with etcd's data, so it never describes data that has replaced it. Without a valid copy, the disk is still refused.

**Cost.** 0.5.0 also drops the disk's identity. In such a cluster, the next start therefore needs as many coordinators as one after a reboot.

**Test.** `test_own_disk_is_accepted_after_a_start_of_release_0_5` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`. The tests after it cover reverted and foreign disks.

This fix and its tests were [replaced](../etcd-member-proofs.md) in 0.6.0.
