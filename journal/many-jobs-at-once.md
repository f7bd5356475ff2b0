# Twenty-four jobs on one machine

## Problem

`benchmarks.portfolio` had run with only three jobs. Its first run with 24 published nothing. The machine was a 32-core Xeon, on which a member costs the simulator as much as the servers.
Every figure of the first runs is a single run, most of them with a sampling profiler and with other work on up to six cores.

## Runs

| Cohorts | Changed before the run | Result |
|---|---|---|
| 3 × 2,000, 6 × 667, 15 × 200 | | No version in 190 s. Three selectors were saturated by new phones, and etcd stopped answering. |
| Half of those | Six selectors, stored slots as in `production`, [kept etcd connections](poll-channels.md) | 9 versions in 170 s, and 390 moves of shards |
| Half | Eight delay processes, data in memory, poll channels, leaders spread at once | All 24 published: 115 versions in 200 s, and no attempt abandoned. The machine was 82% to 96% busy. |

The third run was not measured against references, did not reach the region's loss, and was not verified. Its changes were not measured alone.
It had 24 cores of work: aggregators 7.1, coordinators 4.7, etcd 1.2, selectors 2.1, delay processes 1.2 and phones 7.5.

Its 71 undisturbed rounds closed within 1 s of their plan in the median, at 10 to 14 s for 1,000 and 333 invited, and 24 s for 100.
The other 56 had a change of the leader or a moved shard, and took up to three times their plan. Those were false failures: nodes missed heartbeats for lack of cores.

## What the runs showed

| Cause | Change |
|---|---|
| One Python process delayed all packets between the regions. Beyond about 150 MB/s etcd's packets queued behind checkpoints, and link tests set healthy nodes aside. | The benchmark has eight, in sessions of their own. With `sched_autogroup`, the first had shared one weight with 39 simulator processes. |
| The cluster's leader led every job for its first three rounds. | A job whose model has 4 MiB moves from its first invitation on. |
| Jobs that start together close together. When the 15 small ones did, coordinators missed their heartbeats, and the first of eight elections followed. Nothing limited their concurrent optimizers. | Two steps run at a time, and a step waits at most 10 s. This came after the third run. Private jobs at first bypassed the limit (`tests/state_machine/test_optimizer_steps.py`). A plugin has its own process, and takes no slot. |
| After one late follower all five coordinators derived, for a minute: 4.2 derivations per version instead of 3. | That needs a hedge that has won. The hedge also waits for half of the leader's own time. |
| Each coordinator polled each node's activity, 58 requests a second. | The cluster's leader does, and relays. The others poll every node each 10 s. Polling only while viewed would lose a dead aggregator's counts. |
| Each job's status searched for the time at which all jobs fill the disk. | The result is kept until an input changes. |

**Wrong guess:** the cost of a job's events. A node still receives every job's records, because any node routes, rejects and serves releases for any job, and the
check of the watch needs every revision. Decoding a record of 7 kB fell from 0.65 to 0.77 ms to 0.13 to 0.16 ms (three alternated runs), once the search for unknown fields
used a layout that is derived per type. An aggregator now also skips its shards' listeners for other jobs' events. At the 25 events a second of the third run, decoding is under 0.4% of a core.

## The cost of a version, whatever its cohort

Coordinators took 7.7 CPU-seconds per version in the third run. By the profile an optimizer step has 0.8, and the rest is hashing, sending and storing 44 MB on five of them, and the fixed cost of the nodes.
With 8 jobs of 24 devices on three aggregators and three coordinators, a version cost the coordinators about 4 s and the aggregators about 3 s, and an aggregator had at most 1.6 GB.
Deriving once and sending the blobs would save two steps, but adds their transfer to every gap ([round-gap](round-gap.md)).

## etcd

A transaction costs three members 3.8 ms. A quarter of that is the JSON gateway. Cores of three members at 36 transactions a second, all variants at once, one run:

| Variant | Cores | Verdict |
|---|---|---|
| As it is | 0.163 | |
| `GOMAXPROCS=1` | 0.128 | On separate machines a member uses 27% of a core for one job, so 24 jobs would come near that limit. |
| `GOGC=400` | 0.143 | Five times the live heap, which holds 10,000 log entries |
| `--backend-batch-interval=1s` | 0.139 | A salvage reads the database file, which would be 1 s older. |
| `--heartbeat-interval=100` | 0.137 | Only five distinct election timeouts |

None was adopted. Rarer heartbeats of selectors would break the 0.9 s within which every node knows of a selection.
Sending heartbeats through a coordinator, which merges them, would save about 3 ms each, or 0.7 s of a round. It was not built: a node's liveness would depend on a second node.

## Complete runs, with the region's loss

**The small model on five Xeon cores** has only the control plane's load. The options were `--preset small --cohorts 3x30,6x20,15x14 --aggregator-count 6 --selector-count 3 --rounds 2
--no-references --start-interval-seconds 2 --scenario available_count=200`, and the jobs had `quorum = 3`. Five cores needed a `round_interval_seconds`, whose slack hides a part of the delay.
Each row is one run, in which every version was verified and no attempt was lost.

| Code | Interval, s | Delay, s | Versions |
|---|---|---|---|
| a1334d93: [fewer requests to etcd](etcd-requests.md) | 15 | 20.0 | 248 |
| With a first version of the changes for a failover | 20 | 13.3 | 228 |
| 19f0234f | 20 | 11.9 | 230 |

Four earlier runs with larger cohorts and fleets saturated the cores, and were stopped. Three preceded a1334d93, and in two of those etcd stopped answering.

**The 8 MB model on 32 EPYC cores,** with the data in memory: `--cohorts 3x500,6x200,15x130 --aggregator-count 18 --rounds 2 --no-references --start-interval-seconds 1.5 --timeout-seconds 90`.
The load was valid in all four runs, and no attempt was lost. **None was verified:** a limit of 400 s per run ended each during its verification. There was time for only one run of the old code.

| | b5d21b1c | 5ce8351d, three runs |
|---|---|---|
| `region_loss_delay_seconds` | 26.3 | 35.7, 33.8, 35.3 |
| Jobs above 15 s | 9 | 8, 10, 7 |
| The worst round of 500, 200 and 130 invited, s | 21.9, 29.7, 38.7 | 20.8 to 22.1, 26.8 to 27.8, 31.3 to 32.4 |
| Versions a second | 0.87 | 0.95, 0.95, 0.91 |
| Cores | 26.0 | 25.1, 25.2, 25.5 |
| CPU-seconds of coordinators and etcd per version | 7.8 | 6.7, 6.8, 7.1 |
| Log lines of a dead node, of which the lost region explains about 30 | 75 | 35, 38, 46 |
| The largest aggregator and coordinator, GB | 2.3, 4.1 | 2.2 to 2.3, 3.3 to 4.3 |

**The delay is no better than before, and may be worse.** The logs were not kept, so the cause is not known. Other changes of the rounds lie between the two commits too. These are untested guesses:

- Three surviving coordinators derive every version, two at a time, and the stall has synchronized the closes.
- A disturbed round waits a third of its length for repeated uploads, which is 9 s here.
- etcd's leadership now moves 20 s after the failover. That stalled the most distant aggregators for 2 s in a small run, and until then the new leader pays a second round trip.

The figure is the highest of 72 waits. Before the loss, jobs of one size already differed by 3 to 6 s.

## Where the cores go

One profile of four jobs with 100 invited and the 8 MB model, on Xeon cores. It had 0.13 versions a second.

| Per version | CPU-seconds | What could lower it |
|---|---|---|
| Three optimizer steps | About 2.4 | Deriving once saves about 1.5, but sends 44 MB to four coordinators instead of two, and two of those inside the gap. Not built. |
| The coordinators' SHA-256 in threads | 0.75 | A fetched blob is hashed by its sender, its receiver and its writer. Omitting two saves about 0.15. Not built. |
| The coordinators' loops, above their idle cost | About 1.3 | Mostly transfers of blobs and sums |
| The aggregators' threads | 2.1 | Each region derives its own differences: zlib has 0.7 and the kernels 0.7. |
| The aggregators' loops, above their idle cost | About 4 | 100 members and 140 MB of uploads |

No item has more than a sixth of the total, apart from the members. In a profile of 24 small jobs, decoding every job's records took 2.7% of an aggregator's loop, or 0.6% of a core, so it was left.
What did grow with jobs times nodes was a Raft entry for each cohort on every aggregator and selector. [Those are gone](etcd-requests.md).

## Each target against its floor

| Target | Measured | Floor |
|---|---|---|
| 24 jobs with a third of each cohort on 32 cores | **Missed.** 4,650 invited instead of 13,000 take 25 cores. The default was not run. | About 45 cores. The coordinators and etcd alone need 7 s for each of 1.5 versions a second. |
| `round_ratio` of 1.25 | **Not shown.** At that smaller scale it is 1.22, 1.18 and 1.25 for 500 invited, under 1.2 for 200, and about 1.2 for 130. The references were single runs, three clusters at once. That of 500 had one round of 21 s among rounds of 14 s; against 14.3 s, the ratio is 1.45 to 1.55. | 1 |
| A region's loss costs at most 15 s | **Missed:** 34 to 36 s with the 8 MB model. 11.9 s with the small one, and 3.6 s with four jobs of 8 MB, in one run each. | 1 to 2 s for etcd's election, 2 s to detect the loss, and up to a third of a round for repeated uploads: 13 s for rounds of 27 s |
| No attempt is lost | Met in these runs | |
| Every version is verified | Met with 24 small jobs, and with four of 8 MB. **Not shown** for 24 of 8 MB. | |
| 2 GB per aggregator | **Missed:** 2.2 to 2.3 GB through the loss, with 18 aggregators | About 1.3 GB for 7 jobs ([job-aggregators](job-aggregators.md)), and 0.4 GB of uploads |
| The whole target on separate machines | [Its own record](bugs/portfolio-collapses-under-overload.md) has those runs. | Not known |
| Coordinators and etcd cost 3 s of a full-size round | **Missed:** 5.9 and 3.4 s in one profiled run of `production --small-fleet`, with rounds of 7.9 s. It was not repeated. | Two optimizer steps have 1.6 s, and 36 heartbeats a second cost etcd 1.3 s. |
| 64 idle aggregators cost 1.5 cores | Met in one verified run: 1.12, of which aggregators 0.51, etcd 0.51 and coordinators 0.09. An earlier one had 1.47, on another day, so it is no gain. | 140 heartbeats a second cost etcd about 0.5. |
| A 32 MB model's gap is at most 2 s | **Missed:** [3.2 to 3.6 s](round-costs.md) on four busy cores. A repetition gave no result within its 130 s. | Its optimizer step alone took 0.7 to 1.0 s at best ([round-gap](round-gap.md)), and the sum and the store 0.7 s. |
| A node holds only its jobs | Only their files, sums and listeners. It still decodes every record, and reads every cohort from one member. | 0.6% of a core |
| The benchmark takes 6 minutes | **Missed.** It took over 400 s without its references. A job of 130 invited has rounds of 27 s. | Eight such rounds |
