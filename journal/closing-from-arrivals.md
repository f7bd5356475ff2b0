# A round closes or fails by its own arrivals

## Problem

Three waits were measured on d4def0b.

- After three slow rounds, the next three stayed open for 14 to 16 s, although 99% of their updates had come by 8 s. The [overrun](time-budget.md#late-reports) of earlier rounds set the earliest close, and lengthened the budget.
- A round below its quorum waited for its deadline of 150 s, although its last update came at 13 s. At 40% dropout that is 1.7% of the rounds of 100 phones.
- After half of a fleet left, no version appeared for over 80 s. Absent cohorts were cancelled only between rounds, after 10 s, and only below the quorum. A member that left during its prefetch counted as present until the deadline.

## History gives counts, and only limits the time

A late report is counted although it is refused, so the share of assigned devices that ever upload is known without censoring, and a delay does not change it.
From the end of its budget, a round closes once it has the usual coverage of that share, overall and in each stratum, and its tail is quiet. Otherwise it waits for at most the time that history gives.

`python -m experiments.time_budget timing --small`, with and without `--arm no-usual-counts`, while the budget took no part of the overrun:

| Fleet | Open seconds with history's time alone | With the counts | Counted in round 16; slow dialects |
|---|---|---|---|
| Healthy | 5.5 | 5.5 | 99.8; 99.7 in both |
| Rounds 3 to 8 are twice as slow: rounds 9 to 13 | 9.8, 9.9, 9.4, 9.6, 5.5 | **5.6, 5.7, 5.4, 5.5, 5.5** | |
| All are 1.5 times slower | 7.3 | 7.3 | 97.0; 92.0 in both |
| All ignore the plan that they declare | 12.4 | 10.7 | 96.3; 80.1 before, and 93.8; 73.9 now |

The last row is the cost: the round gets the coverage that the rule names, 93% at work level 0, without the margin that the time had.

Rejected by reasoning:

- **Scale the historical shape by the round's own median arrival.** That handles a uniform delay, but not one slow aggregator.
- **Close before the budget.** It would also undo reports that an overload has slowed, but the budget is a promise to the device.
- **Counts for devices without a plan.** Their coverage of 99.5% is below the noise of a count, so they keep the third slowest recent round. Slow rounds still lengthen those of private jobs and old apps.

## A mistake: a budget that ignores delays

The budget at first took no part of the overrun, so that no healthy round was lengthened at all. A full-size run with saturated phones then needed 37 rounds of 10 s, where d4def0b needs 31 to 33.
A phone plans with what is left of its budget. Two seconds of queueing left most phones a few examples of the [shorter budget](shorter-rounds.md), while the round waited as long as before.

The virtual clock reproduces that with the delays of [an earlier cluster](main-job.md#where-the-open-time-goes). `experiments.round_length default SEED 42 55.87 delay=1`, rounds and seconds, with a weight limit of 4:

| Budget | `delay=1` | `delay=0.4` |
|---|---|---|
| The long one, times the cube root of the overrun | 32, 318; 32, 317 | 31, 249 |
| The short one alone | **36, 305; 37, 313** | 30, 207 |
| Times the overrun to the power 1/3 | 33, 294 | 28, 198 |
| To the power 0.6 | 27, 256 | 28, 207 |
| **To the power 2/3, only while the last round was late** | 29, 271; 29, 270 | 28, 195; 31, 219 |

The factor is at most 1.5, because devices that are slower than they report fill every longer budget and are late again. It ends with the first round that is on time.
So a delay of most recent rounds lengthens one healthy round by at most a half, or two if a large cohort is classified early.

## Uncommitted updates

The quorum had to be committed, so owners checkpointed often near the close. Each owner now reports its running sums. The leader adds them, less the uncommitted updates of the one failure domain that has most.
So a failure between the close and the last checkpoint still leaves a quorum. The weight quorum and a secure job's slices are read from committed heads.

**The first version lost the attempt to any short outage at the close.** The seal skipped the owners whose heartbeats had expired, and waited for the others only two node timeouts.
On the virtual clock, 3 s without etcd, or 5 s without links between the aggregators, sealed 0 of 40 updates. No receipt was wrong, but a committed quorum had survived such faults.
Now a seal below the quorum waits up to 10 more node timeouts while owners in two or more domains have not drained. It does not wait for a single domain, on which the close did not count.

## A round fails only at its deadline

Release 0.6.0 abandoned a round early by the [leases](#leases) and [departures](#departures) below. An independent tester (a model) found five ways in which that ended a round whose devices were all following the protocol:
an aggregator that [devices cannot reach](bugs/unreachable-aggregator-abandons-round.md), [one that cannot assign](bugs/unassigned-members-have-no-lease.md), a [reopening](bugs/departure-ends-reopened-round.md),
a [synchronous training function](bugs/javascript-training-blocks-lease.md), and [a job that never published again](bugs/unreachable-aggregator-is-never-detected.md).
The rule had already gained five exceptions. Its premise was wrong: a device that is silent at the servers may be retrying, and no server can observe that.

| Option | Result |
|---|---|
| Add the devices' failover time to every lease | By reasoning, it passes the three scripts with faulty aggregators. A device retries until the deadline, so any longer outage of its own link breaks it again. |
| Distrust the leases after a redirect | The first redirect comes after 12 s, and a lease ends after 6 s. |
| Delete the rule for a missed quorum, and keep those for departures and the weight quorum | Invited members that wait at an unreachable aggregator look like a departure. The weight's rule alone would keep the renewals of three clients. |
| End a round once its aborts make the quorum impossible | It is sound, but does not help against silent dropout, which is the usual kind. It was not built. |
| **Delete the leases** | A round without its quorum ends at its deadline, or once every invited device has reported. The clients send no renewal, and servers ignore `renews_lease`. |

The same mistake was in the seal: a closed round that had lost its uncommitted quorum reopened only while some aggregator was alive. On the virtual clock, 30 s without etcd at all aggregators cost that attempt.
It now reopens and waits for them.

The fault test had missed all of this, because its phones never declared `renews_lease` and no fault separated a node from the clients alone. `scripts/silent_devices.toml` has such faults,
and the checker reports any round that lacks its quorum before its deadline while a member has not reported.
The script's cut between one aggregator and the clients did not fail the old rule in two runs with leases forced on: its phones' budgets of 5 to 7 s gave leases that outlasted the failover. The state-machine tests do fail it.

**The cost.** On the virtual clock, with 100 invited, a quorum of 50, 49 updates and the default deadline, the attempt takes 150.2 s instead of 14.5 s. The other rounds take 4.9 to 5.0 s with both.
At 40% silent dropout that is 1.7% of the rounds of a fleet of 100, so by calculation the mean round grows from 5.1 to 7.4 s. With 300 invited it is 0.02% of the rounds, and a larger fleet's cohort also grows after a miss.
If much of a fleet leaves during a round, that round waits for its deadline too, where two versions were 31 s apart at full size. That was not measured again. Its invited cohorts are still replaced at once.
A round that has its quorum and lacks its weight quorum publishes at the deadline. A shorter `deadline_seconds` bounds all three.

## Leases

This is the deleted design of 0.6.0.

A silent dropout and a slow device look alike, and a round that is abandoned while a quorum is still working breaks a promise. So "still working" had to become observable.

- An assigned device holds a lease until 3 times the round's age at its planned upload, its last request or its last byte. Without a plan it lasts until the deadline.
- The three clients send a status request at 2, 4, 8… times their budget. A punctual device sends none.
- A member that is still prefetching at the opening keeps [its prefetch's lease](#departures). At first it had none, so a round whose quorum needed 40 s prefetches was abandoned after 3 budgets.
  Such members never get a ticket, so no late report would have taught later rounds to wait.
- A round is closed, and so abandoned, once its updates and leases together are below the quorum. A few stragglers therefore cannot hold a hopeless round.
- It waits at least 3 times its planned close, and 3 times the age at which the last round had its quorum, late reports included. Earlier rounds count 1.25 times.
  At first all counted 3 times: in a saturated storm one round had its quorum after 34 s, and the round that the departure made hopeless then waited 102 s.
- Only a device that declares `renews_lease` can lose its lease. At first every device with a plan could, but an app of d4def0b sends no status request: one that worked for 55 s of a deadline of 60 s lost its round at 14 s.
  A fleet of such apps waits for the deadline as before. Simulated phones declare it and send no status request, so they cannot show that a late one is counted.
- After a failover the leases are incomplete, and the round waits for its deadline as before.

The first design doubled the wait after each abandoned attempt instead. When a fleet left, three hopeless rounds then took 100 s.
A factor of 2 with a margin of 2 s failed an existing test, in which a silent fleet is 10 s late once.
Extra invitations into an open round were not built, because a cohort is fixed before its first ticket.

In the state-machine tests, with a budget of 4.6 s and a deadline of 60 s, a missed quorum costs 14 s. A device that works for 55 s is counted in each of three ways.

## Departures

While any round is live, the leader cancels an invited cohort that has stayed for 1 s below three quarters of its peak, if its remaining members would miss the quorum at the usual completion rate.
A member that is prefetching has a lease of 3 times its reported time. Nothing is cancelled while an aggregator that had members is silent, because those return.
A replacement is exempt until a round has opened. Otherwise a fleet with a lastingly low completion rate would never have the failed attempt that enlarges its cohort.
The earlier rule remains for the cases that this one leaves out.

In 0.6.0 such a cancellation was also evidence about the open round. If that had under 90% of its quorum, it ended when it would have closed with one, without waiting for its silent devices.
At first it ignored every lease, and abandoned a round whose devices were in the middle of their uploads. A device that has sent a request, or cannot renew its lease, now counts toward the 90%.
One that is late but not yet at its first status request still loses such a round.

**The evidence can be missing.** In two runs of `benchmarks.storm` with 600 invited on four saturated cores, the next version came 53 s after the departure. In the one that was examined, no later cohort had been invited yet,
so the open round, with 122 updates, waited for three budgets of 12 s and more. The next cohort was ready by then.

**At full size,** on separate machines in three regions, half of the fleet left about a second before a round opened. That round was abandoned after 11 s, and two versions were 31 s apart:
its replacement was invited 6 s after the opening, prefetched for 13 s, and took 12 s. A cohort whose departure is being confirmed therefore no longer opens.
That was tested only on the virtual clock. The abandoned round also enlarged one cohort to 10,807, which remains.
