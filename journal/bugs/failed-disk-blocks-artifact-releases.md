# One coordinator's failed disk blocked every release that has a file

Status: fixed

An independent tester (a model) made one coordinator of three fail each fsync, or slow it, or cut its peer port, while it kept sending heartbeats.
`release create --artifact` failed with "fewer than 3 of 3 internal requests succeeded", and succeeded once that coordinator was killed. Restores use the same call.

**Cause.** An artifact had to be stored on every coordinator with a heartbeat and free space.

**Fix.** It goes to all of them, and needs a majority of the cluster. The others get one more node timeout, and otherwise fetch it after the commit, as a restarted one does. A failure names the coordinators.

**Cost.** Beside a slow or unreachable coordinator, each file takes up to one node timeout longer.

**Not done.** Unlike a version's, an artifact's commit is not fenced against the restart of a coordinator that has stored it. That was read in the code, and not reproduced.

**Test.** `test_artifact_needs_only_a_majority_of_the_running_coordinators` in `tests/state_machine/test_blob_transfers.py`.
