# With two coordinators, a damaged key or record of the state can be read

Status: open

This remains from [damaged-member-skips-writes](damaged-member-skips-writes.md). A node that reads from the damaged member misses a job whose key has a flipped bit,
or gets a damaged record of a node or shard. A backup and a restore into a new cluster repair it. Three coordinators do not have this bug.

**Cause.** Two different replies have no majority, and keys have no checksum. Neither member can be replaced, because its removal needs both.

**Failed attempt.** Refusing every reply on which the two differ was implemented first. An independent tester (a model) showed that one flipped bit in a paused job's key then stopped all
jobs for good. Now only reads outside the state are refused, which concern one job. If a member has skipped a write, the one with fewer failed comparisons is used.

**Test.** In `tests/integration/test_etcd_disk_faults.py`, `test_damaged_one_of_two_members_is_not_read` is expected to fail.
`test_damaged_one_of_two_members_does_not_stop_the_other` shows the outage.
