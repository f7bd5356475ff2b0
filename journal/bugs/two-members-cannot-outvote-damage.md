# With two coordinators, a damaged key or record of the state could be read

Status: fixed

This remained from [damaged-member-skips-writes](damaged-member-skips-writes.md). A node that read from the damaged member missed a job whose key had a flipped bit,
or got a damaged record of a node or shard.

**Cause.** Two different replies have no majority, and keys had no checksum.

**Fix.** The transaction that writes a key of the state also writes the CRC of key and value to `checksums/<key>`. If two members differ, the one that has skipped fewer writes is used.
Otherwise a member is avoided if its own checksum matches a record that only the other one has, or if only it has a key without a checksum, one bit away from an intact key of the same creation.
Heartbeats, shard heads and the change log get checksums only with two members.

**Failed attempt.** Refusing every reply on which the two differ was implemented first. An independent tester (a model) showed that one flipped bit in a paused job's key then stopped all
jobs for good.

**Cost and limits.** One more put for each such record. Two members now confirm reads of the state, like three. They still cannot repair the damage.
A difference without that proof [blocks its job](damaged-record-without-checksum-is-read.md): in a record that 0.5.0 wrote last, in one whose checksum is lost with it or did not fit into etcd's 128 operations (about 60 shards), or from a lost deletion.

**Test.** In `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, `test_damaged_one_of_two_members_is_not_read`, `test_damaged_key_of_one_of_two_members_hides_no_job`
and `test_damaged_one_of_two_members_does_not_stop_the_other`.

This fix and its tests were [replaced](../etcd-member-proofs.md) in 0.6.0.
