# A reverted volume lost versions, and the third coordinator's return then stopped the cluster

Status: fixed

An independent tester (a model) reverted one coordinator's ext4 volume without a reboot, while the only other coordinator that had versions 3 to 6 was down.
`latest` fell from 6 to 2, and the numbers were reused, which was a documented limit. After that coordinator's return, none was ready again.

**Cause.** A reverted volume keeps its device, inodes and change times, so the restart looked like one after a crash, which needs only a majority. The cluster then had two histories.
The reverted member rejoined and [took its removed ID](rejoin-takes-removed-member-id.md), and the returned one's log had diverged.

**Fix.** [The host's memory keeps a copy of the counter](../etcd-member-proofs.md#the-hosts-memory-witnesses-its-volume). A disk that is behind it, or a host without it, waits for
the witnesses that a rebooted host needs. No second history begins. [A reversal of under 0.5 s](volume-reverted-within-one-counter-interval.md) was fixed later.

**Cost.** A coordinator in a new container or pod waits like a rebooted one: for both others of three. A restart under systemd, or of a container within its pod, does not. One file of 8 bytes in `/dev/shm`.

**Test.** `test_reverted_volume_waits_for_its_only_witness` and `test_disk_of_release_0_6_starts_while_another_coordinator_is_down` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
