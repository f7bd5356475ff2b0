# Two equally damaged etcd members of four stopped all jobs

Status: fixed

A developer (a model) reproduced this suspected bug. A damaged leader's snapshot gives a second member the same damage, which the test writes to both.
With one flipped bit in one job's record, a starting node could not read the state at all.

**Cause.** Two members contradicted each reply, and only one confirmed it. Checksums decided only in a cluster of two.

**Fix.** If all members answer and exactly half of them differ, [checksums decide](damaged-record-without-checksum-is-read.md), as they do between two.

**Cost and limits.** As with two members, nothing repairs the damage, and a read of a differing record outside the state is refused.

**Test.** `test_checksums_decide_between_two_pairs_of_four_members` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.

This fix and its tests were [replaced](../etcd-member-proofs.md) in 0.6.0.
