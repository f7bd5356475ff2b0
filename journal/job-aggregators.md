# Each job has its own aggregators

## Problem

Every job cost every aggregator about 150 MB and 0.3 to 0.5 CPU seconds per round, whatever its size: models, their
copies, a shard and a replica. With 30 jobs of 100 devices, each of 3 aggregators had 3.4 GB, and more aggregators
would each have had as much.

## Decision

`Job.aggregator_names` lists a job's aggregators. Its leader writes it under the job's ordinary fence.

- **By size:** one per 700 invited devices, and more for large uploads. A default job gets 12, one of 2,000 gets 4.
  The constant is an estimate from the profile of a round; no other value was measured.
- **At least three, in three failure domains,** which is one more than a checkpoint needs. After the loss of a domain
  the job still has two that hold its files. With two, the 24 jobs of the target would take 54 places instead of 75,
  but every failure would leave a job on one process until another had fetched its model.
- **Names, not instances,** so a restart needs no write. A job that needs all aggregators stores none, so a cluster
  of three behaves as before.
- **One plan for all jobs.** In turn, each job takes the aggregators with the least load per weight, and one that it does
  not have costs 1.3 times as much. Every leader computes the same plan from its snapshot and writes its own part.
  Choosing alone, 24 jobs that are created together would all see an empty cluster. This is best response in a congestion game,
  and a seeded test checks that it converges when the leaders write in any order.

| Option, none of them built | Why not |
|---|---|
| Rendezvous hashing, with nothing stored | It ignores sizes and weights, and nodes that disagree about a heartbeat would disagree about a job. |
| A record of the cluster's leader | Another fence, and a failover would wait for two leaders. |
| Loads from measured rounds | The plan would change after every round. Measured load enters through the aggregators' weights. |

## Why a move loses no receipt

The assignment never moves a shard. An owner counts as assigned until its round ends, so its uploads continue, and the next
round opens without it. A dead owner's shard moves as before, by its epoch. Replicas may go to any aggregator, the job's
first, because a copy needs none of the job's files. A state-machine test moves both jobs to three arbitrary aggregators
every 3 s, under the usual faults.

## Devices at another aggregator

A rejection needs no state, so any aggregator sends it. A candidate or a member gets `wrong_node`, which installed apps follow.
For the same reason, the fleet sample and the deferred devices are still collected from all aggregators.

**First version: downloads were redirected too.** A caching proxy in front of all aggregators would then have passed the
redirect on to the devices. They are served anywhere, from the one small cache that unassigned jobs share.

## Memory

Peak MB of 3 aggregators with 8 MB jobs of 24 devices, after 4 to 6 versions; an idle one has 233. Eight jobs on three are what 24 are on nine.

| | 4 jobs | 8 jobs |
|---|---|---|
| Before the release below | 878 to 931 | |
| After | 836 to 886 | 1,231 to 1,238 |
| With one allocator arena, which was not adopted | | 1,168 to 1,208 |

A further job costs about 95 MB: 16 for its sum, 8 for the outlier rule's base, about 30 for checkpoints and 37 for models and copies.
Uploads in progress come on top, with at most 384 MB.

`tracemalloc` showed six sums for four jobs. A stopped shard stayed in reference cycles, of its cancelled replication and probably of cut
uploads, and a full collection runs only once a minute. An ended round now drops its arrays itself.

Not built: a single shard for a small job. It would save two of its aggregators 50 MB and their checkpoints, but two thirds of its
devices would open another connection, and the round could close only on a committed quorum.
