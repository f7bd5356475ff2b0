# An old disk that shows no sign of its reversal can vote while its only witness is down

Status: open

This remains from old-disk-without-witness-loses-version.md. It needs two coordinators of three to fail at once, after the third
has missed a publication. Versions can then be lost, and their numbers reused.

**Fixed part.** A disk that 0.5.0 wrote last has no identity, and was always trusted. It now waits like any copy unless its last log segment was written since the
host's boot, is not dated in the future, and has equal modification and change times. That catches a reboot, `cp -a`, `rsync -a` and `tar`. The cost is that an upgrade with a
reboot or a `chown -R` needs all three coordinators.

**What remains.** A volume that is reverted below the file system, with no reboot and as the same device. A disk of 0.5.0 that is put back with new
modification times, or on another device without a reboot, or after a reboot whose clock was set back, once that clock has passed the last write. A running member's disk that lost less than the 0.5 s between two reports of its counter.

**Why no rule can catch a reverted volume.** Take members A, B and C, with C down from time t. In the first history, A and B crash at t. In the second, A and B publish a version, crash,
and B's volume returns to its state at t. Then B and C start. They have equal disks in both histories, and get no message from A, so they decide the
same. If they start, the second history loses a version. If they wait, the first is unavailable with a majority of intact coordinators, which breaks a promise
after plain crashes. Only state outside these two disks could tell the histories apart.

**Failed attempt.** Treating every disk of 0.5.0 as a copy stopped a rolling upgrade that had one dead coordinator.

**Test.** In `tests/integration/test_etcd_disk_faults.py`, `test_copied_disk_of_release_0_5_waits_for_its_only_witness` and the next two tests show the fixed part.
`test_old_disk_without_a_sign_of_copying_waits_for_its_only_witness` is expected to fail.
