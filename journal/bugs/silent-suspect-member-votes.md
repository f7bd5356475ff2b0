# A lagging member joined a reverted one whose node did not answer

Status: fixed

The author of [the order of starts](../etcd-exit-marker.md#every-member-follows-the-order) found this remainder by reading, and a test with real etcd members then lost the write. It needs these faults with three coordinators:

1. While c3 is down, c1 and c2 confirm a write. c1 crashes, and its volume is reverted by less than one counter interval, which is 0.5 s.
2. c2's node answers, but its etcd is paused. c3 returns. c1 starts, since no majority precedes it, and c3 waits.
3. c1's node is paused or cut off from c3's node, while its etcd runs and reaches c3.
4. c3's next check sees no suspect log. It starts, and elects a leader with c1.

An independent tester (a model) lost writes once in six iterations with five coordinators. The two lagging ones ran 0.6.0, and one of them was restarting. The etcd of one holder of the write was paused, and that of the other had just been killed.

**Cause.** Only c1's own reply said that its log was suspect. With five, a member without an answer counted as stopped, so one failed holder seemed dispensable.

**Fix.** The majority that stores the counter of a suspect member's start also stores the suspicion, and repeats it until a quorum commits.
A failed member keeps its rank unless its entries are on more other members than there are absent ones. [The design](../etcd-exit-marker.md#a-node-that-does-not-answer) has the options and numbers.

**Cost.** None for an ordinary restart, or for a power loss beside a quorum. If the suspect coordinator of three is lost between its start and the next commit, a member that has not started waits for it or for its empty replacement.
`state.json` and a witness message have `has_suspect_peer`, which 0.6.0 ignores.

**Test.** `test_lagging_member_waits_for_a_reverted_member_whose_node_is_silent` and the three tests after it in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, and the model in `tests/unit/etcd_supervisor/test_start_order.py`.
Only the model has the case with members of 0.6.0.
