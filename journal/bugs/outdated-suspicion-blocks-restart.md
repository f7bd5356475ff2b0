# An outdated copy of a suspicion keeps two healthy coordinators from a quorum

Status: open

An independent tester (a model) found this regression of [the copied suspicion](silent-suspect-member-votes.md), in three of three runs with real processes. That fix stays, because it prevents a loss.

1. c3 is stopped, and c1 loses power. Both return.
2. c3 stores c1's suspicion, and crashes in the second or two before the election.
3. c1 and c2 elect a leader and confirm a write, so no log is suspect any more.
4. At any later time, c2 stops and c3 starts.

c3 then waits for c2, so there is no quorum until c2 returns. Nothing is lost.

**Cause.** Only a new commit clears `has_suspect_peer`, and that commit needs c3's own vote. The copy names no member, so c1's reply that it is no longer suspect cannot clear it.

**No fix has been tried.** The copy could hold the suspect member's name and start counter, and end once that member reports no suspicion with a later counter.

**Test:** `test_member_starts_beside_a_peer_whose_suspicion_has_ended` in `tests/unit/etcd_supervisor/test_start_order.py`, as an expected failure. It runs the model of the starts, and no real process.
