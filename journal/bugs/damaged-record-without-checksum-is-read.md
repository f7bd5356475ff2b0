# With two coordinators, a job's damaged record without a checksum was read

Status: fixed

This remained from [two-members-cannot-outvote-damage](two-members-cannot-outvote-damage.md), where a developer (a model) recorded it as a limit of that fix.
If one of two etcd members had a flipped bit in a job's record that 0.5.0 wrote last, a node that read from that member got the damaged value, or missed the job, with no error.

**Cause.** Two different replies have no majority. A node accepted its own member's reply unless a checksum proved it damaged.

**Fix.** A differing key is now disputed unless checksums prove the other member's copy damaged. A node logs the key, and blocks the job of a disputed job record or shard head,
with a reason that names the cause. Other jobs continue. The block ends when the key is written again or the members agree, and not when the other member fails to answer.
A disputed entry of the change log makes the node read the state itself. A restore uploads nothing for a blocked job, whose key one member may lack.

**Failed attempt.** Refusing every reply on which the two members differ was implemented, and undone: one flipped bit in a paused job's key then stopped all jobs for good.

**Cost and limits.** Nodes that read from the intact member block the job too, and only a restore into emptied coordinators is sure to end that. Until then, `backup create` exits with 1 and no coordinator can be removed.
The same holds for a job that a damaged obsolete key adds. Members that differ cost one more read. [Records of nodes](damaged-node-record-without-checksum-is-read.md) are still accepted.

**Test.** In `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, `test_damaged_record_without_a_checksum_blocks_only_its_job` and `test_damaged_change_log_entry_without_a_checksum_is_not_read`.

This fix and its tests were [replaced](../etcd-member-proofs.md) in 0.6.0.
