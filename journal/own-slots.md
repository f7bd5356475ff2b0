# Devices compute their slots, and the server accepts only those that a sleeper knows

It replaces parts of [pace-steering](pace-steering.md).

## Problem

1. Every phone that became available opened a TLS connection only to learn its next slot: 3,500 of 4,650 a second while the fleet arrived.
2. A phone that polled got [1.25 to 1.39 times the invitations](bugs/polling-gains-invitations.md).
3. A storm's first check-ins each had a slot of the last 300 s with probability 300 / period. While 800,000 phones arrived in 60 s at a new job,
   there were 20 candidates per invitation, and every one was held by an aggregator.
4. After a storm the period was long. Phones that had slept through it woke at their earlier slots, and the server rejected them.

## The key

The slot function keeps its phase, which was already a keyed hash of the device ID. That hash is now the device's key, and decides the odd slots
too. So at least half of the slots that sleeping phones were told survive the upgrade.

| Rejected | Why |
|---|---|
| A public seed | Whoever chooses device IDs can choose slots. In a prototype, 500 of 500 chosen IDs had a slot in one round. |
| A key from the token | A refreshed token would be a new draw. |
| A memoryless draw per second, as in the prototype | It bounds no wait, and would void every slot at the upgrade. |
| A key that the app's backend delivers with the token | It would spare new phones their first contact, but needs another secret at every backend. Selectors take those contacts instead. |

## What a device is entitled to

The server has no record of a sleeping device. It stores the period's last 16 changes, and replays them for each check-in: a device that had always slept as told
learns a period only when it wakes. A slot counts if that device knows of it. An increase also cancels slots at once.

A reply that names the next slot uses up the last one, and every node tells the leader which slots it has used up. Before, a phone that was
rejected or displaced could present the same slot later or elsewhere, which only a polling phone did.

The real leader and aggregators on the virtual clock, with 120 obedient and 60 polling devices for 200 s. The polling devices' ratio, one run each:

| | Work of 0.2 s | Work of 3 s |
|---|---|---|
| Before | 1.25 | 1.39 |
| Now | 1.05 | 1.00 |
| Now, but a rejection uses up no slot | 1.03 | 1.03 |

So this test shows no gain from using up slots. That rule rests on the unit tests of `tests/unit/client/test_slots.py` and on reasoning.

**A phone that arrives during an increase.** Telling it the next slot of the longer period saves connections, but the replay then grants slots that it sleeps
through. The choices were run in `experiments.pace_steering`, one seed each:

| It is told | Connections a second, 100 to 300 s of `ramp` | Polling phones' ratio, 300 to 900 s of `fairness` | Slowest rounds of 7 s after `reconnection` |
|---|---|---|---|
| (d4def0b) | 4,644 | 1.13 | 8.8 s for 140 s |
| The next slot of the present period | 4,647 | 1.27 | 8.8 s for 140 s |
| When the replayed device wakes | 5,346 | 0.96 | 7.8 s for 70 s |
| **That, only for an increase below 1.5 times** | 4,695 | 1.23 | Not recorded |

Waking with the replayed device costs 15% more connections while new phones arrive, which is when the servers are shortest of CPU. So it is kept only for
small increases. Polling then gained for some minutes after a new job's fleet had arrived, until [that needed no decrease](#only-the-candidates-that-the-job-needs).

Two other gaps remain. A phone whose stored period is longer than today's waits for a slot of that period once, unless a CDN corrects it. And a decrease reaches phones that
read the CDN sooner than older apps.

## The controller

| Change | Why | Effect |
|---|---|---|
| Slots that are presented within 10 s count apart, and the period may grow at once to what they justify | They measure the phones that are present. Only the others may be phones that reconnect, for which the limit of 8 s per second remains. | `storm`: 937 s after a minute instead of 550; then 1,555 connections a second instead of 2,315 |
| The lifetime of slots halves, down to 9 s, while they exceed the demand by half and by 100 a second | A longer period cannot be taken back from a phone that has been told it. A lifetime can. | `storm`: 5.4 candidates per invitation instead of 20.2 |
| A shortage is decided after half a cohort's slots instead of two cohorts', and lowers the period by the square of the ratio | Without a CDN, only phones that wake soon can help. | The square alone: 199.5 rounds instead of 199.0 in the mean of 8 seeds of a ramp, and 17.5 s instead of 35 in the worst interval of `exodus` |
| An increase solves for the period from each slot's own period | After a needless decrease most slots are of the earlier period, so a ratio would undo it by 10% per sample. | Not measured alone |

The first two effects are from one run with both changes; each figure is the one that its change acts on.

Wrong at first: a sample that ended early, for its late slots, had about 20 punctual ones. Their noise raised a real job's period from 973 to 1,556 s. They now need three standard deviations.

A shorter lifetime for good, such as 120 s, would cut a stored-state storm to 40%. It was not chosen, because installed apps may be 300 s late.

### An overload hides its own cause

At full size the controller failed, and no model had shown it. With 4 s rounds a job needs 2,000 slots a second, which is about what overloaded servers answer.
The leader therefore saw no excess, and the period stayed under 10 s for 35 to 190 s while over 100,000 idle phones kept returning.
`benchmarks.time_to_target --new-phones` had 43% failed check-ins and 23.4 s per round; with stored slots, 12.3 s. The simulator was saturated in both runs.

| Change | Why |
|---|---|
| No decrease while a node is overloaded or silent | Its slots are missing from the count. |
| The period is at least the idle devices divided by the demand | The fleet sample counts distinct devices of the last 75 s, so that count grows even if each device gets through only once. |

A silent node counts for 60 s. Without that limit, a selector whose peer port was blocked, and which no health check sets aside, kept every period from falling.
`--seed 7 --max-version 14` on 32 cores, without and with the second change. Each ran once, and is invalid because the simulator was saturated.
The host was quieter for the later runs, and other changes landed between them.

| Phones | Seconds per round | Abandoned rounds | Failed check-ins |
|---|---|---|---|
| New | 23.4 → 9.3 | 4 → 0 | 43% → 15% |
| With stored slots | 12.3 → 7.7 | 1 → 0 | Not recorded → 3.9% |

The period still needs 25 to 30 s to pass 10 s, and the 14 rounds took 7.6 and 4.0 connections per invitation.

### Only the candidates that the job needs

The model lacked the fleet sample, uneven rounds, the selectors' redirects and the simulator's late replacements. With them it showed what the cluster had:
1.6 to 2.5 candidates per invitation throughout the arrival, and then a fall of the period from 850 to 135 s.

**The floor** while F new phones arrive each second is F + D connections, where D is the demand: every new phone asks once, and every candidate
connects to an aggregator, after a redirect or at its slot. That is 2,667 + 1,360 a second, or 3.7 per invitation with rounds of 5.5 s. No steering reaches 1.5 with new phones.

| Change | Cause | Effect in the model |
|---|---|---|
| The demand uses the median of 7 rounds | It held the peak of the shortest of 3, so rounds that vary by 12% made the margin 1.6 | With the next row: 1.3 to 1.5 candidates per invitation instead of 1.6 to 1.8 |
| The lifetime is the age that leaves exactly the demand, from an excess of 10% | Halving began at 50% | Not measured alone |
| A sample that follows an excess needs no further half cohort | Each doubling took 2.5 s, and five are needed | The period passes 10 s after 8 s instead of 13 s |
| Above 600 s, only punctual slots raise the period quickly | A period of 850 to 1,000 s relied on arrivals, and their end left a shortage | With the next row: it stays near 620 s instead of falling to 120 to 260 s (4 seeds of `fairness`) |
| The slot at which a device learns of a decrease counts for the earlier period | It counted for the new one, so each decrease made the fleet look smaller | Not measured alone |

| `fairness` with uneven rounds, 4 seeds | Before | After |
|---|---|---|
| Candidates per invitation, 0 to 300 s | 1.84 to 2.14 | 1.47 to 1.50 |
| Connections per invitation, with redirects: 0 to 300 s; 600 to 900 s | 5.0 to 5.5; 2.6 to 3.0 | 4.6 to 4.8; 2.0 |
| Polling phones' ratio, 300 to 600 s | 1.16, 1.20, 1.12, 0.87 | 0.90, 0.94, 0.93, 0.99 |
| That of phones that are 30 s late: 0 to 300 s; 300 to 600 s | 0.90 to 0.94; 0.78 to 0.96 | **0.85 to 0.91;** 0.96 to 0.98 |

The last row is the cost: a short lifetime excludes late phones for longer during an arrival. A tester (a model) compared it with a lifetime that stays at 300 s,
with 200 invited, a fifth of the phones 30 s late and a fifth 120 s late, on three seeds:

| | Steered lifetime | 300 s |
|---|---|---|
| Ratio of the phones that are 30 s late, 0 to 300 s | 0.89 to 0.90 | 0.92 to 0.95 |
| That of those 120 s late: 0 to 300 s; 300 to 600 s | 0.68 to 0.72; 0.85 to 0.87 | 0.75 to 0.78; 0.86 to 0.88 |
| Candidates per invitation, 0 to 300 s | 1.59 to 1.64 | 2.22 to 2.31 |

So the lifetime costs late phones 2 to 7 points, and only while the fleet arrives. Most of their deficit is there with any lifetime. From 600 to 1,200 s they had 0.95 to 1.00 (300 invited, two seeds).
A fleet whose phones are all 120 s late kept rounds of 5.7 to 5.9 s, although its period fell from 635 to 104 s after the arrival (one seed).

Wrong guess: a period that only follows the phones that are present, with growth of 1 s per second, and a lifetime that trims the rest. It needed no decrease either, but had
5,400 connections a second instead of 4,600 from 120 to 300 s, and late phones got 0.6. Each increase cancels the slots of sleepers, which wake for nothing, so a period should rise early and then stay.

What remains: a decrease has no effect for half of the new period, because a device that wakes at a slot has its next one a whole step later. The controller therefore overshoots in a real shortage.
The simulator causes one about 10 minutes after its start, when its invited phones are not yet replaced. Rounds keep their pace, but connections rise to 3.4 per invitation for some minutes.

## Calling phones back

With a CDN a phone wakes four times per period and reads the rate there. Four covers the daily swing; the prototype's eight would double the reads.
The URL has a keyed tag, because the rate shows the size of the fleet. `exodus`, in which three quarters of 800,000 phones leave at once, and rounds take 7 s:

| Mean round, s | 0 to 35 s | To 70 s | To 140 s | To 280 s |
|---|---|---|---|---|
| Without a CDN | 8.8 | 17.5 | 10.0 | 7.0 |
| With one | 7.0 | 7.0 | 7.0 | 7.0 |

Additional reads are at least 60 s apart. With 15 s, a fleet of 100,000 read the rate 4.7 times per invitation instead of 1.5, which saturated the simulator.
After two thirds of that fleet left, the next 55 s had 9, 10 and 9 rounds instead of 10 (three seeds of the model).

The model's invited cohorts lose no members. [The bug](bugs/sleeping-devices-delay-rounds.md) remains as a limit without a CDN.

**A stale rate.** At first a rate had no time. A device reads it before each check-in, so a CDN that ignored `max-age` overrode every later reply:
with the cached period of a pause, the job got that pause's supply whatever the leader decided. A rate now has its cluster time, and one older than 60 s counts as a failed read.
A wrong clock then costs only the recall. A URL per period would need no change in the clients, but old schedules would spread the reads over thousands of URLs.

## Connections

Per invitation in the model, once the fleet has arrived, with phones that leave after their round. A selector's redirect adds about 0.25 to the last two.

| Phones | Steady | A second, in a storm of 800,000 in 60 s |
|---|---|---|
| New | 2.3 | 15,700 |
| With stored slots | 1.55 to 1.6 | 5,900 |
| With stored slots and a CDN | 1.3 to 1.4 | 2,700 |

The floor is the margin of 1.25, and one more for each new phone.

## Priority

A contested device joins the selection with the highest product of age and priority. With equal priorities that is the oldest, as before. A strict order would starve
a job, and a weighted draw would split a small fleet among quorums that never fill. With priorities 40, 10 and 5 and one cohort at a time, the jobs got 63%, 25% and 12% of the cohorts.
