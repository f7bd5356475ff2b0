# An old disk that shows no sign of its reversal can vote while its only witness is down

Status: fixed

This remains from old-disk-without-witness-loses-version.md. It needs two coordinators of three to fail at once, after the third
has missed a publication. Versions can then be lost, and their numbers reused.

**Cause.** A disk that 0.5.0 wrote last has no identity. It was trusted if its last log segment was written since the host's boot, and had equal modification and change times.
A copy with new times passed that test.

**Fix.** A disk without an identity [waits like any copy](../etcd-member-proofs.md).

**Remainder.** A volume that is reverted below the file system keeps its identity. Release 0.6.0 called that a limit, and replaced its expected failure by a test that accepted the loss.
It is [fixed](reverted-volume-stops-cluster.md) by the outside state that the argument below asks for, and so is [a reversal of under 0.5 s](volume-reverted-within-one-counter-interval.md).

**Why the disks alone cannot show a reversal.** Take members A, B and C, with C down from time t. In the first history, A and B crash at t. In the second, A and B publish a version, crash,
and B's volume returns to its state at t. Then B and C start. They have equal disks in both histories, and get no message from A, so they decide the
same. If they start, the second history loses a version. If they wait, the first is unavailable with a majority of intact coordinators, which breaks a promise
after plain crashes. Only state outside these two disks could tell the histories apart.

**Cost.** This rule stops a rolling upgrade from 0.5.0 that has one dead coordinator, which is why it was first rejected. That upgrade now takes a full stop.

**Test.** In `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, `test_disk_without_an_identity_waits_for_its_only_witness`.
