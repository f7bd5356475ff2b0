# The bytes between nodes, and the sum at its floor

## Problem

The main job took 2.0 s from its close to the next opening, of which the sum had 0.95 s against a floor of 0.35. Beside 23 other jobs the store was the longest step.
Nobody had counted which requests carry the bytes.

## The count

`python -m experiments.round_bytes` logs every peer request of a regional cluster on one machine. MB per version of the 8 MB model, with 12 aggregators and five coordinators, in one run:

| Request | Within a region | Across regions | What it is |
|---|---|---|---|
| `PutCheckpointPart` | 0 | 236 | Two checkpoints per shard. On separate machines most shards had only the last one, 119 MB in all. |
| `GetSlice` | 40 | 67 | Each reducer's slices of the other eleven sums |
| `GetBlob`, between coordinators | 42 | 44 | The two that did not derive fetch 44 MB each: the model (8.3), the sum (16.7) and the optimizer's state (19.2) |
| `SumSlices` | 11 | 22 | The sum, to three derivers |
| `GetModelPart` | 83 | 17 | The staged model |
| `GetDerivedFile` | 70 | 0 | Its copies and differences |
| All | 246 | 388 | |

**My first guess was that the sum is slow by its two round trips. They explain only half of it.** On separate machines, 90% of the slices had arrived 0.5 s after the close, but in 12 of 20 rounds
a few of the 264 took 0.7 to 1.5 s instead of 0.2. All of those crossed regions, and no event loop was late. An owner started its last replica as soon as it had *written* its slices,
so about 95 parts of 1.3 MB were in flight behind them. Lost packets are the likely cause. I did not see the retransmissions, and a few such rounds had no replica in flight.

## The changes

| Change | How | Why it is safe |
|---|---|---|
| **Prefetch** | A reducer asks the owners for its slices when it gets `CloseShard`, and not a round trip later, when the coordinators name the digests. | The request closes nothing. A reply lists its digests, and counts only if the coordinators name them all. Anything else is fetched as before, also from a node of 0.6.0. The checksum still covers the result. |
| **One sum per region** | It asks one owner of each other failure domain, which adds that domain's slices. A slice still has eleven transfers, but two cross regions instead of eight. | Integer addition is associative. |
| **A later last replica** | Once its slices are served, a plain round's last checkpoint waits until 1 s after the close, or 2 s if the previous publication took at most 1.6 s. The publication cancels it. | Its updates have no receipt yet. A published version has them on a majority's disks. |
| **A nearby source** | A coordinator catches up from its own failure domain, then from a follower that has derived the version. Both used to ask the leader, while it opened the next round. | The order of a hedged read |
| **Another follower** | A follower whose confirmation was late comes last in that leader's choice for 2 minutes. All derive only if too few others remain, or a store has failed. | Any majority stores a version. |
| **No seal under a derived version** | Once the leader has derived the version, the seal waits for five node timeouts instead of two, whether or not the owners are live. | A closed shard accepts nothing, as before. |

## What each gains

Five cores cannot carry the 8 MB model's rounds, so these runs have a 2 MB model (`--hidden-size 896 --cohort-size 180 --time-scale 4 --represented-cohort-size 8000 --version-count 12`).
Each row adds to the row above. The seconds are medians of about ten rounds, on a machine that other work also loaded. Every run's last version was verified.

| | Last checkpoints and sum, s | Close to publication, s | Slices across regions, MB | Checkpoints across regions, MB | Aggregators' CPU-seconds per version |
|---|---|---|---|---|---|
| Before | 0.46 | 1.11 | 17.5 | 60 | 5.7 |
| Prefetch | 0.34 | 0.93 | 19.4 | 59 | 5.1 |
| One sum per region | 0.33 | 0.94 | 5.4 | 57 | 5.1 |
| A later last replica, and a nearby source | 0.38 | 0.82 | 5.3 | 35 | 5.2 |

**That is one run each, and not three.** The second series was void, since the machine was starved (a sum took 2.4 s), and the cores were then needed for the tests.
With the 8 MB model on those five cores, also once each, the first column was 0.97 before, 0.81 with two changes and 0.69 with four, and the slices across regions fell from 67 to 21 MB.

One sum per region gains bytes and no time. The checkpoints that remain are the periodic ones. What the catch-up sends across regions depends on which three coordinators derive, which differs from run to run. Over the ten possible sets in regions of 2, 2 and 1,
0.8 of the two fetches now cross regions instead of 1.6. That is counted, and not measured.

The main job on separate machines, with seed 41, in one verified run each. The machines differed, and the second run also has the worker process and the changes to downloads:

| Median seconds | c7f64379 | 4d6f1036 | Floor |
|---|---|---|---|
| The owners' last checkpoints | 0.22 | 0.20 | 0.15 |
| The sum; its maximum | 0.95; 1.65 | **0.26; 0.60** | One round trip, 0.15 |
| The reports' summary, which the sum had hidden | 0 | 0.08 | |
| The optimizer; the store | 0.34; 0.24 | 0.34; 0.23 | 0.1; 0.07 |
| Close to the next opening | 1.97 | **1.38** | 0.9 |
| Shards with a last commit, of 12 | 11 | 0 | |
| An upload's wait for its receipt: mean; 99% | 3.6; 5.8 | **4.2; 6.3** | |

Two later pairs of runs against deead80c had all of this round's changes:

| Median seconds, in each run | deead80c | Now |
|---|---|---|
| The main job's sum | 1.16, 1.04 | 0.69, 0.30 |
| Its wait for a receipt; the 99th percentile | 3.6, 3.3; 5.8, 5.1 | 4.9, 4.5; 7.2, 6.4 |
| A job of 6,000 in the portfolio: the sum | 1.4, 1.3 | 0.9, 1.0 |
| Its store | 3.2, 2.3 | 1.9, 1.8 |
| Its close to the next opening, against a target of 2 | 9.6, 11.5 | 5.5, 5.6 |

### The last two changes

They answer the portfolio's run at 0955097a, in which the hosts took 45% of two coordinators' time. A healthy leader's store took 0.9 s in the median, and 3.9 s when the slowest coordinator derived too.
It stayed there, because three congested coordinators count as an overload, which turns off the rule that all derive. The leader then sent 44 MB to two followers in every such round.
72 of 95 rounds reached their seal, and 9 of the 133 in the logs were derived twice. In those that I read, the seal had mostly omitted a shard without its last commit.

Only the virtual clock shows their gain. A slow follower delays the first version and no later one, with two derivations per version instead of three.
A version whose store takes 6 s is published with every update although an owner dies or cannot commit. **Neither was timed by itself on real machines.**

## The price

- **A receipt at the close came 0.6 to 1.3 s later,** from the manifest, and those replies fall into the next opening. That broke the protocol's bound, so [older updates are now committed before the close](bugs/delayed-replica-delays-receipts.md).
- **A leader that is lost with a region can cost a reopening for about 0.6 s longer, if publications are slow.** `python -m experiments.replica_delay` kills an aggregator at nine times after a close, on the virtual clock, before the last two changes.
  These are the seconds from the close to the publication, with the leader lost too. With a surviving leader they differed by at most 0.5 s, and never rose.

| The fault, seconds after the close | 0 | 0.3 | 0.6 | 0.9 | 1.2 | 1.5 | 1.8 | 2.1 | 2.7 |
|---|---|---|---|---|---|---|---|---|---|
| Publications of 1.2 s, before | 5.0 | 5.8 | 5.9 | 6.0 | 6.4 | 1.2 | 1.2 | 1.2 | 1.2 |
| Now | 5.1 | 5.2 | 5.7 | 6.1 | 6.6 | 1.2 | 1.2 | 1.2 | 1.2 |
| Publications of 2.6 s, before | 7.3 | 7.4 | 7.3 | 7.6 | 8.9 | 6.3 | 4.5 | 6.5 | 2.6 |
| Now | 6.9 | 7.0 | 7.4 | 7.5 | 7.8 | **8.4** | **8.3** | 4.7 | 2.6 |

The worst case is no worse. That window is why a job with slow publications waits only 1 s, and then still sends its last replicas.

The fault test ran once, with `close.toml`, a large model and seed 6417, on five starved cores. It lost no update and found no wrong model, but **failed** with three gaps of 45 to 50 s between versions and one of 17 s for a blob.
Rounds reached their deadlines with 1 to 40 of 50 updates, as in [the open bug](bugs/fault-test-stalls-on-busy-cores.md), which has the repeated runs. No real cluster has mixed this sum with nodes of 0.6.0. The tests refuse the new request as those do.

## Options that were not built

| Option | Would gain | Why not |
|---|---|---|
| Send most of the sum before the close | Under 0.1 s | The remainder of a dense sum is as large, and a sparse one would show the last few updates. The prefetch already ends about when the coordinators' requests arrive. |
| Each coordinator fetches the three regions' sums | Half a round trip | 30 MB into each deriver instead of 11, on the loops that limit the portfolio |
| All five derive, and none catches up | 65 MB per version, and the best two of four followers | A derivation costs 0.7 to 0.8 CPU-seconds, and a catch-up about 0.15. |
| Keep the sum and the optimizer's state on a majority only | 72 MB per version, on the links and the disks | Removing a node, a salvage and a quick failover rely on every coordinator having every blob. |
| Store the sum packed | 6 of the 44 MB | Its digest is that of the int64 file, so backups, salvage and 0.6.0 would all need a second form. |
| Write the sum during the optimizer, hash no blob twice, and fsync fewer directories | About 0.06 s, by the writes' times on one machine | The staging of the model ends after the opening, so the phones would gain nothing. The second digest is the last check of what is stored. |
| One deriver per region | No catch-up across regions | The region with one coordinator would derive every job. |

## What remains

In the portfolio the store is still the longest step, and I did not find out why. Alone, the gap was 0.5 s above its limit: the optimizer 0.24, the store 0.16 and the summary 0.08. A step of the portfolio's synthetic jobs takes 0.40 s on five cores, of which 0.32 are the optimizer's arithmetic, and 0.1 of that is one serial function, `advance_evidence`.
**A version still has 44 MB on every coordinator.** The optimizer's state is float32 that the next step needs bit for bit.
