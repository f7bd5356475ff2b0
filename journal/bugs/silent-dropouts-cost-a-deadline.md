# A round that silent dropouts leave below its quorum waits for its whole deadline

Status: open

It is the measured cost of [deleting the leases](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline). With 100 invited, a quorum of 50 and 49 updates, the attempt takes 150 s instead of 14.5 s,
although the next cohorts are waiting. At 40% silent dropout that is 1.7% of the rounds of 100 phones, and any round from which much of a fleet leaves. A lower `deadline_seconds` bounds it.

**No rule can end such a round early.** Take two runs that are equal at every server until some moment before the deadline. In one the silent members have left, and in the other they are training, or their links are down, and they report in time.
A rule that abandons the first run's round abandons the second's, which is the bug that the leases had. So a fix must publish without ending the round. None of these is in the product:

| Option | What stands in the way |
|---|---|
| End the round once its aborts make the quorum impossible | It is sound, but these devices send no abort. |
| Admit waiting devices to the open round | A cohort, its device classes and its shards are fixed before the first ticket, and the dropout weights, the key holders' descriptor and a private job's participation limit depend on them. |
| Open the next cohort on the same version, and publish whichever has its quorum first | A job has one set of shard heads, one plan and one fence. The other round's receipts would have to stay valid or be withdrawn. |

**Two prototypes.** `python -m experiments.short_rounds` acts once a round without its quorum is three budgets old and the next cohort is waiting.
These are the seconds between two versions on the virtual clock, with 48 invited, a quorum of 20, a budget of 4.6 s and a deadline of 60 s, in one run each:

| The round's devices | Today | Replace the round, never twice in a row | Admit up to 28 of the next cohort |
|---|---|---|---|
| 19 report, and the rest have left | 64.9 | 18.8 | 20.9 |
| The 20th reports after 30 s | 30.5 | 18.8, **and 19 receipts are void** | 20.9 |
| All take 18 s in this round | 20.3 | 18.8, **and 40 devices worked for nothing** | **No version** |
| All take 18 s from now on | 20.3 | **34.5** | 20.2 |

Replacing the round is the leases' bug again: it abandons a round that would have published.
Admitting devices abandons nothing, and is the way to go on. It failed when the members came back, since the round then had more updates than invitations. The next cohort's size cannot be computed from that, and verification refuses such a manifest.
The prototype also gives each substitute an arbitrary device class, and keeps its membership only in one aggregator's memory.

I considered giving a substitute the pseudonym of a silent member, which bounds the counts for free. The member's status request would then get the substitute's receipt, and an installed app would take it for its own.
So a fix needs a second, stored part of the plan, which the manifest, verification, the dropout statistics and the fault test's reference all read. Secure and private jobs would still wait.

**Test.** `test_waiting_devices_make_up_for_silent_dropouts_before_the_deadline` in `tests/state_machine/test_closing_from_arrivals.py` is the expected failure.
`test_remaining_members_of_departed_cohorts_form_the_next_cohort` in `test_held_check_ins.py` has another: if over three quarters of a cohort leave before their first report, they look like slow prefetches, and their round opens.
