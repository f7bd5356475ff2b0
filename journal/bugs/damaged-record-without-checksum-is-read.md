# With two coordinators, a damaged record without a checksum is read

Status: open

This remains from [two-members-cannot-outvote-damage](two-members-cannot-outvote-damage.md), where a developer (a model) recorded it as a limit of that fix.
If one of two etcd members has a flipped bit in a record that 0.5.0 wrote last, a node that reads from that member gets the damaged value, and no error.
The same holds if the record's checksum is lost with it, or did not fit into its transaction.
An independent tester (a model) also flipped a bit in an old key of a deleted job, which aggregators then logged as a blocked job.

**Cause.** Two different replies have no majority. Without a checksum, nothing shows which is damaged, so the node accepts the reply of the member that it asked.

**Attempts.** Refusing every reply on which the two members differ was implemented, and undone: one flipped bit in a paused job's key then stopped all jobs for good.
No other fix was tried for these records.

**Proposed fix.** Once all nodes are upgraded, the leader adds each missing checksum, in a transaction that expects the value on which both members agree.
That does not cover earlier damage, or a checksum that is lost with its record. For those, a node would have to refuse only the job whose record differs.

**Test.** `test_damaged_record_without_a_checksum_is_not_read` in `tests/integration/test_etcd_disk_faults.py` shows a record without a checksum.
