# A lagging member joins a reverted one whose node does not answer

Status: open

The author of [the order of starts](../etcd-exit-marker.md#every-member-follows-the-order) found this remainder by reading. It needs these faults with three coordinators:

1. While c3 is down, c1 and c2 confirm a write. c1 crashes, and its volume is reverted by less than one counter interval, which is 0.5 s.
2. c2's node answers, but its etcd is paused. c3 returns. c1 starts, since no majority precedes it, and c3 waits.
3. c1's node is paused or cut off from c3's node, while its etcd runs and reaches c3.
4. c3's next check sees no suspect log. It starts, and elects a leader with c1.

A c3 of release 0.6.0 does the same without the third fault. An independent tester (a model) saw that once in six iterations, with two such members among five.

**Cause.** Only c1's own reply says that its log is suspect.

| Not built | Why |
|---|---|
| Every start waits for every node | One failed coordinator would block each restart of another. |
| c2 stores c1's suspicion before c1 starts, and repeats it to c3, which then waits for c1's node or for a commit | This should close the gap, since c1's start already needs a durable reply from a majority. It needs a rule that clears the copy, and a model that shows no deadlock. |

Nothing can change a running c3 of 0.6.0. CHANGELOG.md's upgrade steps name that case.

**Test:** `test_lagging_member_waits_while_a_suspect_member_runs` in `tests/unit/etcd_supervisor/test_start_order.py`, as an expected failure. It runs the model of the starts, and no real process.
