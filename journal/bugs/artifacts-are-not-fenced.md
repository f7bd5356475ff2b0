# A release is confirmed although the holders of its artifacts have lost their disks

Status: fixed

An independent tester (a model) read that a release's artifacts, unlike a version's blobs, were not fenced against a coordinator's restart. On the virtual clock,
two of three coordinators got empty disks between the storing and the commit, and the release was confirmed with one copy. No loss was shown: the command's own coordinator has a copy, from which the others recover.

**Cause.** A restarted coordinator fetches only what a job's record names, and the commit did not compare the coordinators' registrations.

**Fix.** It compares those of the coordinators that were live before the artifacts were stored. The client then repeats the command, which stores them again.

**Cost.** A coordinator's restart during a release with artifacts repeats the command.

**Test.** `test_release_is_not_committed_after_a_holder_of_its_artifacts_has_restarted` in `tests/state_machine/test_release_commands.py`.
