# With two coordinators, a damaged node record without a checksum is read

Status: fixed

This remains from [damaged-record-without-checksum-is-read](damaged-record-without-checksum-is-read.md), where a developer (a model) recorded it as a limit of that fix.
If two etcd members differ in a registration, a heartbeat or the leader's record, and no checksum decides, a node logs an error that names the key, and uses its own member's copy.
Each node rewrites these records with a checksum when it is upgraded, so this takes a node that last ran 0.5.0, one that was down when the cluster shrank to two, or a damaged deletion.

**Cause.** Two different copies without a checksum hold no evidence of which is intact, and every job needs these records.

**Attempts.** Refusing the read was [implemented and undone](two-members-cannot-outvote-damage.md): one bit then stopped all jobs for good, because a node reads the state before it rewrites its records.
Omitting the record was not tried. A missing coordinator would lower the number of disks that must hold a version, and a missing heartbeat could lower the privacy floor or raise the cluster's format while a node of 0.5.0 is down.

**Fix.** The read fails, and [two coordinators are refused](../etcd-member-proofs.md) except on the way to three.

**Test.** `test_read_fails_unless_a_majority_agrees` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
