# The control plane: a watch, concurrent commits, and a leader per job

## The problem

- Every node polled all state four times a second, and after each `ReadState` from the leader. Every poll read every heartbeat,
  so etcd's load grew with the square of the nodes. 64 idle aggregators cost 3.4 to 4.4 cores.
- A node ran one transaction at a time, so 36 jobs took 21.8 s per version where one took 6.2 s. A heartbeat waited behind a commit,
  so a busy leader called itself `flapping`.
- One coordinator ran every job's selection, close and publication.

## Changes arrive by a watch

[Our etcd builds lose, repeat and reorder events](consensus.md), and a watch is not linearizable.

| Option | Against |
|---|---|
| An event only triggers a read | Every change then costs a Raft entry per node, as `ReadState` did |
| Watch the change log | Shard commits would be written twice |
| A watch per job | Separate watches have no common order, so a snapshot would not be one revision. Routing needs every job anyway. |
| **Apply the events, and check a counter** | One more small key in each write |

Every write of a watched key also puts `state/sequence`. A node applies a revision only if that key's version is its own plus one, and otherwise
scans all revisions. A linearizable read is one Raft entry that reads this key, followed by a wait for its event. It no longer makes every member load the
shard heads, the nodes and the change log. Four cases needed more:

- **A failed comparison** may have failed on one damaged member only. It also writes the key, and the watch stops there until a reply has passed the check of the failure count.
- **etcd can omit a compacted revision's deletions.** The key's value lists the deleted keys. Heads that a prefix deletion leaves are never read.
- **A node of d4def0b** writes no counter, so every transaction scans while one is registered. The log's deletions are written only then. Its copies of job records stay, for a salvage.
- **A silent watch** is replaced after a read has waited 0.25 s for it. An idle aggregator can then be 0.75 s behind, where polling had 0.25 s.
  A fixed period's slots therefore count from 0.9 s after a selection's start. With the former 0.3 s, devices that poll got extra invitations at a lag of 0.5 s.

The state-machine tests lose and reorder events, and an integration test does that to a real etcd's.

**Not done:** every node still gets every job's records and heads. With 24 jobs that is about 50 events a second, and by a profile of the simulator about 1.5% of a core per node.
A job's record decodes in 0.64 ms, against 0.02 ms without the search for unknown fields. That is 0.07 s per round on 14 nodes, so it was left.
It has since become [five times cheaper](many-jobs-at-once.md).

## Heartbeats

They are not watched, which would be quadratic again. Coordinators read all of them. An aggregator writes one each 0.5 s instead of 0.25, and without default values.
With N above 16 nodes it reads all only once in N/16 heartbeats. Otherwise it reads the cluster leader's, which names the dead nodes and has a checksum of every node's readiness.
It reads all if that checksum changes, or if the leader is silent.

## Commits and leaders

Heartbeats and reads have one lane. Up to four commits run beside it, and those that wait are merged if no key that one writes is written or compared by another.
If a merged transaction fails, each commit is repeated alone. Nested transactions would avoid that, but etcd refuses two that put the same failure counter.

The cluster's leader stores `state/job-leaders/ID`, which is that job's fence. A job without the key follows the cluster's leader. So format 5, a single job and
thousands of stopped jobs need no write in a failover, and behave as before. An election per job was not built: five coordinators would race on every key, and each
lost comparison makes every node confirm a reply.

A leader away from etcd's leader pays a round trip per commit, so the largest job stays, and a job with few rounds never moves.
A move loses the same memory as a failover, so a voluntary one happens in a round's first second.

## Measurements

`python -m experiments.concurrent_jobs N`: the virtual clock, 60 ms round trips, no CPU cost, one seed. The delay is the longest gap after the loss of the region with most leaders,
less the mean gap. No attempt was lost in any row.

| Code | Jobs | Seconds per version | Transactions per second | Delay, s |
|---|---|---|---|---|
| Before | 1, 12, 36 | 6.19, 7.55, 21.79 | 50, 178, 143 | 2.5, 9.8, 7.9 |
| **After** | 1, 12, 24, 36 | 6.03, 6.14, 6.15, 6.11 | 36, 83, 131, 181 | 2.1, 6.2, 5.5, 10.0 |
| Only the watch and the separate lane | 36 | 11.04 | 109 | 8.8 |
| Those, and merged commits | 36 | 6.23 | 161 | 9.4 |
| Those, and concurrent commits | 36 | 6.10 | 181 | 9.9 |
| Those, and a leader per job | 36 | 6.69 | 168 | 9.1 |

So merging or concurrency alone removes the wait, and the leaders only spread CPU time, which this clock omits. In an earlier run, the longest delays were jobs that waited for an invitation,
probably because a simulated device waits 9 s for an aggregator that has died. The rows after the change also have other changes of the rounds.

`python -m benchmarks.many_jobs --aggregator-count 64 --stored-count 1 --active-count 1 --round-count 6 --settling-seconds 20`, on four cores of a machine
with a load average of 77 to 135. Such cores are slow, so compare the rows and not the values.

| | Idle cores | Aggregators | Coordinators | etcd | CPU-seconds per round | Round, s |
|---|---|---|---|---|---|---|
| Before, which nearly filled the cores | 3.37 | 1.65 | 0.23 | 1.48 | 15.5 | 4.45 |
| After | 1.65 | 0.71 | 0.14 | 0.80 | 6.5 | 2.73 |
| After, with shared wakeups (not kept) | 1.83 | 0.75 | 0.15 | 0.93 | 7.0 | 2.83 |

**The target of 1.5 idle cores is missed on that machine.** The cost is linear now: etcd took 0.20, 0.57 and 0.80 to 1.0 cores with 3, 30 and 64 aggregators.
Its floor is 0.06 cores for Raft's own heartbeats, and about 5 ms on three members for each of ours. Only rarer heartbeats lower that, and they would shorten the pause that a node survives.

**A single job gains little.** With 600 invited on three aggregators, etcd and the coordinators took 8.0 CPU-seconds in a round of 12.5 s. Of its 389 transactions,
245 were heartbeats, 71 the benchmark's own status requests, 34 devices' reads, and under 20 commits. The rest of their time is the optimizer, and polls for the dashboard, slots, candidates and reports.

## Smaller changes, and failures

| Change | Result |
|---|---|
| The dashboard polls idle nodes each 10 s, and others each 1.5 s; a leader probes its peers only while a job fails | By count, about 200 requests a second fewer with 64 idle aggregators |
| A node probes other etcd members only if its own takes over 20 ms | About 20 of 161 transactions a second in the first minute of 64 aggregators |
| Ordinary reads are spaced by four times the delay that etcd's load adds, up to 0.25 s | Bounds the fault test's readers. Its gain was not measured alone. |
| That spacing grows with the number of callers that share a read | It leaves a single caller as fast as before. Not measured alone. |
| Heartbeats on a common 0.25 s grid, so that etcd syncs them together | None: 0.560 against 0.563 cores of etcd with 30 aggregators, and 9% fewer syncs |
| A node's periodic tasks wake together | None above the noise, see the table |

A wrong guess: the polls of the state were taken for most of a small cluster's idle cost. With three aggregators it was 0.47 cores before the watch, and 0.42 to 0.50 after it.
