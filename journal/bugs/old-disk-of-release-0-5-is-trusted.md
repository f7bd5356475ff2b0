# An old disk that shows no sign of its reversal can vote while its only witness is down

Status: fixed

This remains from old-disk-without-witness-loses-version.md. It needs two coordinators of three to fail at once, after the third
has missed a publication. Versions can then be lost, and their numbers reused.

**Cause.** A disk that 0.5.0 wrote last has no identity. It was trusted if its last log segment was written since the host's boot, and had equal modification and change times.
A copy with new times passed that test.

**Fix.** A disk without an identity [waits like any copy](../etcd-member-proofs.md).

**Limit.** A volume that is reverted below the file system, with no reboot and as the same device, keeps its identity. So does a running member's disk that lost less than the 0.5 s between two reports of its counter.

**Why no rule can catch a reverted volume.** Take members A, B and C, with C down from time t. In the first history, A and B crash at t. In the second, A and B publish a version, crash,
and B's volume returns to its state at t. Then B and C start. They have equal disks in both histories, and get no message from A, so they decide the
same. If they start, the second history loses a version. If they wait, the first is unavailable with a majority of intact coordinators, which breaks a promise
after plain crashes. Only state outside these two disks could tell the histories apart.

**Cost.** This rule stops a rolling upgrade from 0.5.0 that has one dead coordinator, which is why it was first rejected. That upgrade now takes a full stop.

**Test.** In `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, `test_disk_without_an_identity_waits_for_its_only_witness`, and for the limit
`test_reverted_volume_loses_only_what_no_running_coordinator_has_seen`.
