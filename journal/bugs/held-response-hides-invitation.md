# A device that was stopped after a prefetch gets no invitation to its next round

Status: fixed

Found by an independent tester (a model).

**Trigger.** A call of `PersistentDevice` or of the Kotlin client ends between the prefetch and the assignment, and the device checks in again several versions later. Its held check-in returns only the assignment, so it prefetches nothing. On 2 Mbit/s, the tester's device had 1.6 s for a download of 2 MB, and its update was refused with `stale_base`.

**Cause.** The stored `ready` and `prefetched_digest` name no round, and the aggregator treats any digest as a completed prefetch. `_has_news` in `aggregator/checkin/holds.py` then withholds the invitation whose `round_id` would make the device clear both.

**Fix,** on the aggregators, so installed apps get it. If a member's first check-in for a round at an aggregator already claims a prefetch, the aggregator does not record that report. It replies at once with an invitation that has no file and no delay (`FirstInvitation`). By the protocol's existing rule, the device then clears a report of another round, or repeats one of this round, as after a failover. The members of a recently cancelled round are exempt, so their reports [stay valid](../held-responses.md#members-of-a-cancelled-cohort).

| Considered | Why not |
|---|---|
| A round ID in the report | Installed apps send none. |
| Naming a file in that invitation | After a failover, or behind a load balancer, a device with a valid file would download another. |
| Only delivering the withheld invitation | The leader would already count the member as ready, with outdated speeds, and could open the round. |

**Cost.** One more check-in for a member that changes its aggregator after its prefetch. If that one invitation is lost on its way, the old report counts for the round. JavaScript keeps its invitation only in memory, but a suspended page benefits in the same way.

**Test:** `test_member_with_an_unknown_report_is_told_its_round` in `tests/state_machine/test_held_check_ins.py`. The conformance scenario `failover_while_invited` checks that each client repeats a valid report.
