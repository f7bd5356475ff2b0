# Three kinds of old disk can still vote while their only witness is down

Status: open

These remain from old-disk-without-witness-loses-version.md. Each needs two coordinators of three to fail at once, after the third
has missed a publication. Versions can then be lost, and their numbers reused.

A disk that 0.5.0 wrote last has no identity. Treating it as a copy was tried, and stopped a rolling upgrade that had one dead
coordinator. A volume that is reverted below the file system, with no reboot and as the same device, has an unchanged identity.
Only waiting for every coordinator at every start would catch it. A running member's disk that lost less than a second can be
missed even by a witness that is up, because counters are reported every 0.5 s.

**Test.** `test_old_disk_of_release_0_5_waits_for_its_only_witness` in `tests/integration/test_etcd_disk_faults.py` shows the
first kind.
