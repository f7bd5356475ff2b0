# A coordinator that lost its disk while running became ready without its versions

Status: fixed

An independent tester (a model) emptied each coordinator's directory in turn, restarted it 12 s later, and waited until it was
ready. Five or six published versions were then on no disk.

**Cause.** The process wrote its progress from memory to the empty disk, and the restart trusted that file.

**Fix.** A progress file is advanced only from its own content, after a check of the blobs in between. It names the disk's
identity, which changes with a copy or a reboot, since a copy of a running node can have a file that is ahead of its blobs. The
node reads that identity every second, and is not ready from a change until it has caught up again. Single files that vanish are
still left to the scrub.

The test then failed once on busy cores: a job's directory vanished between the read of its progress file and the next write. The file is now read again before
that write. A directory that vanishes during the check for its first file is also left to the scrub.

**Cost.** After a reboot, a copy or the upgrade, a start lists the directory of every version. Each progress file is read every 10
s.

**Test.** `test_disk_that_is_emptied_under_a_coordinator_is_refilled` and
`test_copy_whose_progress_is_ahead_of_its_blobs_is_refilled` in `tests/integration/coordinator/test_coordinator_disks.py`.
