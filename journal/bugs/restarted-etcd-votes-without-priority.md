# A reverted member loses a confirmed write if the lagging member's etcd has exited once

Status: open

An independent tester (a model) found this gap in [the order of starts](../etcd-exit-marker.md#voting), in two of two runs with real processes. It needs three faults:

1. While c3 is down, c1 and c2 confirm a write. c1 crashes, and its volume is reverted by less than one counter interval.
2. c2's node answers, but its etcd is paused or late.
3. c3 returns, and its etcd exits once with a code, as after a panic or a full disk, and restarts.

c1 and c3 then elect a leader without the write. If c3's etcd is killed by a signal instead, c1 waits.

**Cause.** A member whose etcd has failed reports no priority until it has voted again, so that nobody waits for it forever. Its restarted etcd does vote.
c1 therefore sees no majority that precedes it, and starts. By the code, the same holds at a lagging member's first start after 0.6.0.

**No fix has been tried.** The invariant is that a member without a priority does not vote before the others. That needs two changes:
a member reports its priority whenever its etcd runs, and one that has reported none waits for a majority that has one before it restarts etcd.
The second can make two members wait for each other, so it needs a test of concurrent starts.

**Test:** `test_reverted_member_waits_for_a_member_whose_etcd_has_restarted` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`, as an expected failure.
