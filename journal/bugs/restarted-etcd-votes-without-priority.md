# A reverted member loses a confirmed write if the lagging member's etcd has exited once

Status: fixed

An independent tester (a model) found this gap in [the order of starts](../etcd-exit-marker.md#voting), in two of two runs with real processes. It needs three faults:

1. While c3 is down, c1 and c2 confirm a write. c1 crashes, and its volume is reverted by less than one counter interval.
2. c2's node answers, but its etcd is paused or late.
3. c3 returns, and its etcd exits once with a code, as after a panic or a full disk, and restarts.

c1 and c3 then elected a leader without the write.

**Cause.** A member whose etcd had failed reported no priority until it had voted again, so that nobody waited for it forever. Its restarted etcd did vote.
c1 therefore saw no majority that preceded it, and started.

**Fix.** While any voter's log is suspect, every member checks the order before each start, and a running member precedes all others. The suspicion lasts until a quorum commits.
That covers the same mistake's other forms:

| Form | Before | Now |
|---|---|---|
| c3's first start after 0.6.0, or c3 still runs 0.6.0 | Lost the write | c1 waits |
| c3 is repaired, or c1 and c3 restart, after c1 has started | Lost the write | One of them waits |
| c2's etcd fails | Lost the write | One of them waits, and names c2 and the remedy |
| A signal keeps killing an etcd after a power loss | The third member waited forever | It starts if another member has that log's entries |
| A full disk left the exit marker empty | A plain restart needed both peers | It needs one |

**Cost.** An ordinary restart does nothing new. [The design](../etcd-exit-marker.md#cost) lists the new waits.

**Test.** `tests/unit/etcd_supervisor/test_start_order.py` has a seeded model of concurrent starts. `tests/integration/etcd_supervisor/test_etcd_disk_faults.py` has each form with real members,
from `test_reverted_member_waits_for_a_running_member` on.
