# An etcd member with a flipped bit served old state until it was outvoted

Status: fixed

The fault test found it (flipped-bit-deletes-model.md). Readers of that member saw old state for 7 s in a small cluster. They also got
damaged records that have no checksum, and missed those with a damaged key.

**Cause.** Each member evaluates a transaction's comparisons on its own copy, so one whose copy is damaged skips the write. Nodes trusted one member's reply.

**Fix.** A write whose comparison fails now increments a counter in etcd, which every transaction reads. Before `EtcdStore` returns a reply, it reads from a
second member, at the same revision, that counter if it has changed, and each range that is not limited to new revisions. If some member differs and none
agrees, it repeats the transaction on the next member. So heartbeats and shard commits, which read only new revisions, usually need no second request.

A second tester (a model) showed that a paused node's new revisions can be old enough to be damaged. They are now confirmed too, if the node last read changes over 3 s ago ([at first 1 s](../poll-channels.md)).

**Cost.** A confirmed read took 10 ms instead of 6 to 7 ms, with three members on one host. One more round trip for each scan of the state, each read of a record outside it, and on each node after a failed comparison. While one member is damaged and
another is down, the affected reads fail, and all do once it has skipped a write or the damage is in a key of the state.

**Limits.** A node that gets no answer from a second member accepts the reply, because it must survive a partition. After a silence of a quarter of the node timeout,
it asks nobody for one node timeout. Damage can then still be read, as can that of a cluster with one member. Two members [use checksums](two-members-cannot-outvote-damage.md). Writes by nodes of 0.5.0 are not counted.

**Test.** `test_write_that_a_damaged_member_skips_is_read_from_another` and `test_damaged_record_is_read_from_another_member` in
`tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, with etcd 3.4 and 3.5. They replace a test that called etcd directly, whose behavior no fix could change.
