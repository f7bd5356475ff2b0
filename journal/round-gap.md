# Between two rounds: overlap every step, and let etcd confirm

## Problem

With rounds that are open for 7 s, about 5 s passed between the last counted byte and the next
assignment. Each second costs about 28 s of the time to target. The goals were 2 s over three sites
that are 60 ms apart, 1 s on a LAN, a receipt within 1 s, and a lost site that costs at most 5 s
and keeps no phone waiting for 10 s.

Every step waited for the one before it to be in etcd. But only the publishing transaction needs
that: a version is a function of its parent, the plan and the checkpoints' digests, so work on
unconfirmed inputs is safe if the digests are compared afterwards.

## Method

Each node logs its steps once per round, and `python -m experiments.round_gap` summarizes such logs.
It also runs a TLS cluster on one machine: the 8 MB model, 6 aggregators and 90 phones. Each request
between nodes waits for its round trips, TCP's slow start and window, and a share of a link. This
omits the Python work for 3,600 entries (0.15 s) and for a plan of 6,000 (0.2 s), which I profiled
apart. The machine ran other tests, with a load of 20 to 55 on 32 cores, so the CPU rows are noisy.
Each column is one run, and each figure the median of 3 to 5 rounds.

## Each step against its floor

In seconds. An etcd transaction takes one round trip at etcd's leader, and two elsewhere.

| Step | Floor | Before | Now, on the critical path | How |
|---|---|---|---|---|
| Drain and seal | 0.08: a round trip, packing and a digest | 1.00 | 0.07 | Owners serve the last checkpoint before they commit it |
| Read the parent and the plan | 0 | 0.18 | 0 | During the sum |
| Sum | 0.2: two round trips, 9 MB through each aggregator and into a coordinator | 0.31 | 0.27 | Packing |
| Optimizer and encoding | 0.1: 2.4 GFLOP without FMA on two cores, and 44 MB of SHA-256 | 0.65 | 0.25–0.42 | Two threads, no page faults, the learning state during the sum |
| Store on a majority | 0.07: an fsync and half a round trip | 0.62 | 0.07 | Followers derive the blobs |
| Publish, plan and open | 0.06 if merged | 0.36 | 0.15 | The plan is ready, and the etcd member is near |
| To the first assignment | 0.09: a read | 0.33 | 0.22 | The model is staged, and aggregators poll for the opening |
| **Close to first assignment** | 0.6 | **3.52** | **1.27** | |

Later runs on a quieter machine gave 3.05 before and 1.25 now, and 1.35 now with busy aggregators.
Without delays they gave 1.42 before and 0.80 now.

## What each change gains alone

| Change | Without | With | Note |
|---|---|---|---|
| All overlaps (`overlaps_publication`) | 2.48 | 1.47 | |
| Packed sums (`packs_sums`) | 1.56 | 1.47 | A checkpoint has 8.6 MB instead of 16.7, and 9.4 MB at full size |
| The nearest etcd member, earlier commits and optimizer threads | 3.52 | 2.48 | This includes packing. A transaction of the leader fell from 0.18 to 0.08 |
| The optimizer's blocks on two threads | 0.39 | 0.23 | CPU seconds of the main thread; the bits are equal |
| A coordinator keeps freed memory | 0.70 | 0.47 | A derivation alone, noisy; 35,000 page faults against 14 |
| The model in parts | 0.20 | 0.13 | The fetch, with 2 and with 3 aggregators per site |
| Other tasks run between batches of devices | 2.29 | 1.31 | With `--busy-socket-count 14`; no effect on idle aggregators |

## Separate machines changed the design

The first version (9ba55ea) took 1.5 s here and **4.7 s on the real cluster**, in two rounds of 50 s:
sum 1.6, optimizer 1.0, store 0.4, publication 0.4, opening 0.2 and first assignment 0.5. The model's
fetch took 0.7 s in the median and 1.3 s at worst. My emulation had idle and fast processors.

- **Wrong guess: bytes, then cold connections.** The counters showed at most 65 MB/s per machine, and about
  100 new connections in all. They also showed aggregators that were 75% busy with devices.
  The device server gives 16 sockets a turn per loop iteration, and a request to a peer takes dozens of
  iterations, each behind such a batch. Blocking the loop in the emulation reproduced the pattern: the sum,
  the fetch and each commit took 2 to 4 times as long. After a long batch, the other tasks now get up to
  the same time while they have work. With no such work, that costs 1% to 2% of a saturated loop.
- **One relay per site** sent five models through one busy process. Each aggregator now relays a part.
- **The publication waited for the GIL** while a thread planned the next round, and 32 polling loops
  loaded etcd on the same two cores. Threads now switch after 0.5 ms, and the plan is polled only
  after the publication. Neither was timed alone.
- **Commits every 1/14 of the budget** sent three times the upload bytes, and receipts still took 2 s.

**On separate machines the goal of 2 s is missed.** Medians at full size, with rounds of about 12 s, one run each:

| Step | Floor | Before these four changes, 11 rounds | After, 5 rounds | What remains |
|---|---|---|---|---|
| The owners' last checkpoints | 0.08 | 0.26 | 0.20 | The slowest of 16 busy processes |
| Sum | 0.2 | 1.14 | 0.89 | The same, twice; it shares the links with the last replicas |
| Optimizer and encoding | 0.1 | 0.75 | 0.39 | |
| Store | 0.07 | 0.44 | 0.57 | Two cores also hash, compress, plan and serve the model |
| The seal, beside all of these | 0.6 | 1.38 | 2.36 | The slowest last replica, which now starts later |
| Publish and open | 0.06 | 0.22 | 0.27 | |
| The model's fetch and encoding, beside the store | 0.2 | 1.16 | 0.58 | |
| **Close to first assignment** | 0.6 | **3.39** | **3.07** | |

The seal now ends about when the store does, so deferring the last replica has probably gained nothing
and must be revisited with any further gain. Next I would plan during the sum, which leaves the coordinators
idle, write the blobs without hashing them again, and send a checkpoint over several connections.
These runs also had a close that lost its transaction to an invitation, and a seal so late that the
leader stored the version again. Both are fixed, and neither was timed again.

## The leader was the bottleneck

In the fastest complete run (224 s), the median close was followed by the version's storage after 1.8 s, the seal after 1.94 s and the
first assignment after 2.51 s. On a later set of machines the gap was 4.4 s, and there the leader's optimizer took 0.9 to 1.9 s against
its followers' 0.4. **Wrong guesses: a slow host, then a slow disk.** The slowness moved with the leadership, and 44 MiB with an fsync
took 0.05 s. A leader's two cores also run etcd's leader (0.45 cores against 0.15), and its optimizer regains the GIL
thousands of times, each time behind the event loop.

| Finding | Change |
|---|---|
| In half of the rounds the version was stored and waited for the seal, and so for the slowest of 16 last replicas | One transaction seals and publishes a large version. A closed shard accepts nothing, so its last checkpoint has every update with a receipt. The leader checks the epochs, and a restarted shard stays closed. |
| Each poll counted the downloading members of every cohort: 45% of a local leader's samples with the GIL | A set that the replies update |
| Polls for reports and candidates ran during the optimizer | They pause for up to 3 s after a close, if two cohorts are invited |
| A plan took 0.27 CPU seconds here, beside the store, about 70% of it for the budget and the device classes | Those are computed 1.5 s before the close. The budget then lacks the open round's arrivals, so this starts at version 3. |
| Each invitation fell into the gap, with its 6 GB of prefetches. Gaps were 2.3 to 3.6 s then, and mostly 1.9 to 2.3 s in the later rounds, whose invitations came earlier. The fleet's ramp confounds this. | A large cohort is invited at least 3.5 s before the close |

**The goal of 2 s is still missed.** One run each on those later machines, the first two with a fleet of 100,000. Other changes lie between the columns too, and no change was timed alone.

| Medians, s | The one transaction only (becb2d5), 17 rounds | All changes (976f28c), 5 rounds | The main job (b3531e4), rounds 3 to 11 |
|---|---|---|---|
| Close to publication | 3.28 | 2.90 | 2.78 |
| Close to first assignment | 4.63 | 3.71 | 3.22 |
| The leader's close, derivation and store | 0.19, 1.83, 0.93 | 0.19, 1.67, 0.70 | 0.23, 1.71, 0.72 |

The small fleet supplied each cohort only a round ahead, so the pause and the early budget can rarely have applied. In the main job the
opening no longer waits for its plan, but **the store still takes 0.7 s for 0.1 CPU seconds of work, and I did not find out why.** It took 0.03 s in two rounds
in which the followers had finished 0.3 s or more before the leader. Next I would log each coordinator's write, and derive the plan during the sum.
In those rounds, 3 of 9 invitations still fell into the gap.

Not built: publishing the followers' result without the leader's own. The plan and the staging would then wait for a follower's store
and its manifest, which I estimate leaves 0.1 to 0.3 s of gain. Writing the blobs without a second digest would save 0.03 CPU seconds.

## Receipts

A receipt needs a replica in another site and a transaction: 0.55 s plus 0.25 s on the real cluster,
before any batching. Staying under 1 s there means back-to-back checkpoints, or 19 MB per aggregator every
0.8 s on links that the phones need. **I chose the round's time over that goal.** A shard waits for twice
its last commit's duration, or 1/14 of the round if that is longer. The close needs a committed quorum, so
one commit is timed to end just before the planned close.

| Longest wait per shard and round, median | Before | Every 1/14 | By duration |
|---|---|---|---|
| Three emulated sites | 4.6 | 1.0 | 1.5 |
| Separate machines | 3.2, for a typical receipt | 2.0 | 2.7 |
| No delay | 4.1 | 0.6 | 0.54 |

## Options that were not built

| Option | Would gain | Why not |
|---|---|---|
| Publish and open in one transaction | 0.08 | The aggregators' fetch and encoding take as long as both, and etcd refuses to delete and put one key. It was [built later](control-path.md), for many jobs. |
| Reduce most of the sum before the close | Under 0.05 | The remainder of a dense sum has only 1 or 2 bits fewer per value |
| An int32 sum | 12% of the packed bytes | With the weights folded in, a typical value keeps 4 to 7 bits, and rare rows round to 0 |
| 22 fixed-point bits instead of 30 | 20% of the packed bytes | A job with a large fixed `clip_norm` would lose precision |
| Replicate the uploads instead of the sum | Receipts in 0.3 s | Aggregators would keep lists of individual updates |
| A product kernel with two rows per pass | 0.03 | 20–23 GFLOP/s against 15, for twice the code |

## Failover

**The 42 s wait was the SDK's choice of whom to probe.** It preferred a node without a stalled request.
While every live node holds a request for its receipt, only dead nodes qualify, and each silent probe
doubled the next one's timeout. A node that failed a probe now comes last, and up to three probes overlap.
Seconds until a request leaves a dead node, with 6 of 16 nodes silent and detection after 3 s, in 300 trials:

| Other stalled requests in the process | Before: median, 90%, worst | Now |
|---|---|---|
| 0 | 3.9, 4.0, 25 | 4.2, 4.3, 5.4 |
| 30 | 4.0, over 30, over 30 | 4.2, 4.3, 5.4 |

A real local cluster with 6 aggregators did not show the defect: with the leader and a third of them
paused, the longest wait for a receipt was 3.6 to 3.9 s before and after.

On the virtual clock, losing the leader and one of three aggregators at ten moments of a round
delayed it by 2.3 to 3.9 s, and lost no attempt. That omits etcd's election and the phones' stalls.

## Faults that the schedules found

- **A device was in two live cohorts.** A request for candidates named the leader's active round. If the
  next round opened meanwhile, its members counted. Discarding such a selection starved a slow leader of
  invitations, so the request now covers every later round.
- **A sealed round that waited for disk space was abandoned** after two aggregators restarted in turn,
  because nobody replaces a replica after the seal. Coordinators now keep the derived version, and publish
  it without the checkpoints. A private job, or one with a plugin, still has this gap.
- **Interrupted uploads were not counted as late** once an owner closed on the leader's request, before its
  own snapshot showed the close.

## A majority derives, and its inputs are ready

With many jobs, every coordinator ran every optimizer. Now the leader and enough followers for a majority do, chosen by a hash of the
job's ID. The others fetch the version after its publication, four jobs at a time. **That trades CPU time for bytes:** 44 MB per version
and coordinator instead of a 9 MB sum. Storing a version on only a majority would avoid both, but repair and the removal of a node rely on
every coordinator having every blob.

A fixed majority waits for its slowest member. So after a publication that needed a hedged request, all derive for a minute.
**The first version did so only after a slow publication, and a test failed:** a sealed round that could not be stored then outlived neither its
checkpoints nor its leader. A failed one now counts too. A late follower is [now replaced](round-bytes.md#the-changes) instead.

| Change | What it removes from the gap | How it was measured |
|---|---|---|
| The parent and the plan are read 2 s after the opening | The wait for the parent, from 0.30 s to 0.001 s. The sum had hidden 0.25 s of it, and the summary now runs beside the sum. | `experiments.round_gap`, one run each |
| The leader sends the plan beside the opening, and the heads have its digest | One etcd read on each aggregator, which is 0.13 s across regions | Not timed alone |
| A round's cell features are built once | Metrics 63 to 28 ms, learning state 72 to 39 ms | CPU time for 3,550 updates, one run each |
| A coordinator reuses blocks above 32 MiB | 32,000 to 70,000 page faults of a 32 MB derivation, which took 0.82 to 1.16 s and now 0.68 to 0.96 s | Alternated twice, on 4 busy cores |

Before these four, three emulated sites took 1.63 s from the close to the first assignment, on 4 shared cores with 90 devices.
After them, `benchmarks.time_to_target --seed 7` had about 0.8 s between its late rounds on an idle machine, in one run.
A 32 MB model took 4.6 s before the last change, of which the optimizer had 2.8 s, but that machine had a load of 100. **The goals across
regions and for 32 MB are not shown.**

What remains across regions is the staging, with 0.29 s for the model's fetch and 0.13 s for its copies. It takes as long as the store, the
publication and the opening together, so merging those two transactions would still gain little. Hashing each blob again before its
write costs 12 ms, and stays, because it is the last check of what is stored.
