# A round that silent dropouts leave below its quorum waits for its whole deadline

Status: open

It is the measured cost of [deleting the leases](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline). With 100 invited, a quorum of 50 and 49 updates, the attempt takes 150 s instead of 14.5 s,
although the next cohorts are waiting. At 40% silent dropout that is 1.7% of the rounds of 100 phones, and any round from which much of a fleet leaves. A lower `deadline_seconds` bounds it.

**No rule can end such a round early.** Take two runs that are equal at every server until some moment before the deadline. In one the silent members have left, and in the other they are training, or their links are down, and they report in time.
A rule that abandons the first run's round abandons the second's, which is the bug that the leases had. So a fix must publish without ending the round. None of these was built:

| Option | What stands in the way |
|---|---|
| End the round once its aborts make the quorum impossible | It is sound, but these devices send no abort. |
| Admit waiting devices to the open round | A cohort, its device classes and its shards are fixed before the first ticket, and the dropout weights, the key holders' descriptor and a private job's participation limit depend on them. |
| Open the next cohort on the same version, and publish whichever has its quorum first | A job has one set of shard heads, one plan and one fence. The other round's receipts would have to stay valid or be withdrawn. |

**Test.** `test_waiting_devices_make_up_for_silent_dropouts_before_the_deadline` in `tests/state_machine/test_closing_from_arrivals.py` is the expected failure.
`test_remaining_members_of_departed_cohorts_form_the_next_cohort` in `test_held_check_ins.py` has another: if over three quarters of a cohort leave before their first report, they look like slow prefetches, and their round opens.
