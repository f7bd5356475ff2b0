# Twenty-four jobs on one machine

## Problem

`benchmarks.portfolio` had run with only three jobs. Its first run with 24 published nothing. The machine was a 32-core Xeon, on which a member costs the simulator as much as the servers.
Every figure is a single run, most of them with a sampling profiler and with other work on up to six cores.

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

## Each target against its floor

| Target | Measured | Floor |
|---|---|---|
| 24 jobs on 32 cores, `round_ratio` of 1.25 | **Missed.** At half the cohorts, timed rounds took 17 to 57 s against plans of 11 to 27 s, and three jobs did not reach theirs. | That run needed 24 cores at 0.61 versions a second. Its plans allow about 1.25, or about 45 cores, before the cohorts are doubled. |
| A region's loss costs at most 15 s | **Not measured** with 24 jobs on real processes. The virtual clock has 5.5 s ([control-plane](control-plane.md)). | 2 s to detect it, and a third of a round for repeated uploads |
| 2 GB per aggregator | **Missed under overload:** 4.6 GB in the third run, where one aggregator was given all 24 jobs in turn, and 2.4 GB on separate machines. 1.6 GB with 8 small jobs and no failover. | About 1.3 GB for 7 jobs ([job-aggregators](job-aggregators.md)) |
| The whole target on separate machines | **Missed:** [it collapsed](bugs/portfolio-collapses-under-overload.md). | Not known |
| Coordinators and etcd cost 3 s of a full-size round | **Missed:** 5.9 and 3.4 s in one profiled run of `production --small-fleet`, with rounds of 7.9 s. Before, 5.9 and 4.1 s with rounds of 10 s, so there is no gain per second. | Two optimizer steps have 1.6 s, and 36 heartbeats a second cost etcd 1.3 s. |
| 64 idle aggregators cost 1.5 cores | 1.47 in one run: aggregators 0.64, etcd 0.71, coordinators 0.12. The earlier 1.65 was on another machine, so it is no gain. | 140 heartbeats a second cost etcd 0.55. |
| A node holds only its jobs | Only their files, sums and listeners. It still decodes every record. | Under 0.4% of a core |
| The benchmark takes 6 minutes | **Missed.** A job of 100 invited has rounds of 24 s, so its reference alone takes 3 minutes. | |
