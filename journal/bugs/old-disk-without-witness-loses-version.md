# An old disk lost a version while its only witness was down

Status: fixed

This was a documented limit. An independent tester (a model) showed that it publishes a version number twice.

**Cause.** A starting member counted itself in the majority that had to show that its own disk was old.

**Fix.** Each counter is stored with the boot ID, and the device, inode and change time of a marker file. A copy of the files changes those, and
a snapshot of the volume needs a reboot or another device. If the value differs, the member waits until it and the absent coordinators are no majority.
Asking that at every start was rejected, because two of three crashed processes could then not restart alone.
A volume that is unmounted, reverted and mounted as the same device without a reboot needed [a later fix](reverted-volume-stops-cluster.md).

**Cost.** Availability. After a reboot, a member of three waits for both others. If one is lost
for good, its replacement must start, with an empty disk. The log says so.

**Test.** `test_old_disk_waits_for_its_only_witness` and `test_copied_disks_start_once_the_lost_coordinator_is_replaced` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.

**Failed attempts.** A second tester (a model) found two. The marker never changed, so `rsync -a` left it alone; two markers are
now touched in turn, so that a crash leaves one valid. And a disk of 0.5.0 counted as a copy, so an upgrade with one dead
coordinator stopped the cluster. Such a disk is now [judged by the times of its log](old-disk-of-release-0-5-is-trusted.md).
