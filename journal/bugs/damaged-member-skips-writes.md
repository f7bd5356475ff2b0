# An etcd member with a flipped bit can serve old state until it is outvoted

Status: open

The fault test found it (flipped-bit-deletes-model.md). Each member evaluates a transaction's comparisons on its own copy. One
whose copy is damaged skips the write, and its readers see old state until the comparison of members reaches a differing key. That
took 7 s in a small cluster.

Job, node and leader records are now compared by revision, so the bit must be in a key, a revision, or another compared value,
such as a shard head or the audit log's head. A full fix must confirm every reply with a second member, which was not tried.

**Test.** `test_member_with_a_changed_value_skips_no_write` in `tests/integration/test_etcd_disk_faults.py`.
