# The fixed time of a round: from its close to the next round's first assignment

## Problem

The gap between two rounds missed its goal of 1 s, scaling from 2 to 8 machines was 51% of linear,
and with 64 phones per round Flower was faster. All three are time in which no phone transfers.

Timelines come from wrapping the steps of every node with timers on one clock. Old is commit 9fcf2b8.
Old and new ran alternately on 32 cores that also ran tests, so the old gap is well above the
1.05–1.33 s that an idle machine gave earlier. Every run was verified.

## `benchmarks.paced`

The steps are serial, so each row is the gain of the changes named in it.

| Step | Old, s | New, s | Change |
|---|---|---|---|
| Drain and seal | 0.49, 0.46, 0.44 | 0.06, 0.07, 0.07 | Late uploads are deleted 3 s later; a 15 ms poll |
| Add the sums | 0.79, 0.58, 0.69 | 0.12, 0.13, 0.12 | Slices |
| Optimizer step | 0.14, 0.19, 0.19 | 0.15, 0.11, 0.10 | Unrolled products, fewer arrays |
| Rest of the derivation | 0.12, 0.17, 0.26 | 0.08, 0.09, 0.08 | Hashing overlaps the optimizer |
| Store on a majority | 0.19, 0.19, 0.22 | 0.19, 0.13, 0.11 | No request to the leader itself, one copy fewer |
| Open, to the first ticket | 0.29, 0.23, 0.27 | 0.28, 0.27, 0.25 | Relay and prefetch of the model: no gain here |
| **Close to first assignment** | 2.05, 1.89, 2.11 | 0.95, 0.83, 0.79 | |

I expected polling in the first row. It was two etcd transactions of 0.22 s each. At the deadline the
aggregators closed 600 spill files, and etcd's fsync on the same disk, which is mounted with
`discard`, waited for that. The stall is only moved, to a time when phones download. Nodes with their
own disks never had it.

One timeline had a full garbage collection of 0.14 s on the leader. Coordinators now freeze their
start-up objects, as aggregators do.

## Adding the sums

| Option | The leader receives, with 32 shards on 8 machines | Verdict |
|---|---|---|
| Fetch every checkpoint | 512 MiB; 5.9 s at 100 MB/s | Kept for any failure |
| Add within each machine first | 128 MiB | Not built: still grows with the machines |
| A tree | 16 MiB, after 4 serial hops | Not built: each hop copies and hashes a whole sum, so one machine would gain nothing |
| **Each aggregator adds 1 MiB slices of all checkpoints** | 16 MiB; 0.6 s | Chosen |

A slice has no committed digest. The entries still come from a checkpoint that its holder has hashed,
and their linear checksums cover the sum. There are no retries among the aggregators: one hedge, to
the old fetch, answers every error, a silent node and an older release alike. The price is that a node
that is live but unreachable delays a publication by up to 2.5 s more. The slices now [start at the
close, as one sum per region](round-bytes.md).

## Scaling: `benchmarks.scaling`

Machines are network namespaces with four aggregators and 300 MB/s each way; coordinators have
100 MB/s. There is no TLS, no delay and no uneven link, so these are not figures of separate machines.

The first run took 63.7 s, against a roofline of 21.9 s. With the servers' fixes it still took 55.5 s.
All checkpoints that took over 10 s belonged to one machine, and the later slow ones to another.
**The load generator made a convoy.** A phone downloads from the aggregator that assigned it, and took
its transfer slot in the order of the assignments, which arrive by aggregator. So the phones loaded
one link at a time, and the round ended with a trickle of uploads while most links were idle. With a
fixed order (`has_fixed_order`) the same servers took 28.7 s. This probably was the tail of 10–25 s on
separate machines too, but they were not run again. Both columns below use the fixed order.

| 8 machines | Old | New | Change |
|---|---|---|---|
| Open, to the last aggregator's first ticket, s | 2.8, 2.6, 2.6 | 0.7, 0.7, 0.6 | One model fetch per machine, spread over the coordinators |
| Checkpoints | 585, 572, 518 | 247, 265, 250 | A budget (checkpoints.md) |
| Bytes from other machines over upload bytes | 33%, 32%, 30% | 15%, 17%, 16% | The budget; slices and models count too |
| Add the sums, s | 5.9, 5.9, 5.9 | 0.6, 0.6, 0.6 | Slices |
| Busiest aggregator, CPU s | 14.8, 14.0, 13.7 | 9.1, 9.6, 9.0 | Spread replicas, and the budget |
| Largest coordinator, MB | 714, 698, 708 | 305, 312, 305 | Fewer model fetches, and slices |
| **Round, s** | 38.7, 38.0, 37.4 | 28.7, 29.0, 29.0 | |
| Share of the roofline | 57–59% | 76% | |
| Round with 2 machines, one run, s | 108.4 | 98.8 | |
| Share of linear scaling from 2 to 8 | 71% | 85% | |

The goal of 80% of the roofline is met with 2 machines (89%) and missed with 8. Of the 7 s above the
roofline, checkpoints on the same links take 1.9 s, the seal and publication 1.7 s, and the selection
and the model's distribution 1.3 s.

## 64 phones per round

This is the small cohort of `benchmarks.peers`, without its Flower run: 2.29, 2.24 and 2.27 s per round
before, and 0.94, 1.20 and 1.19 s after; 68, 63 and 76 CPU ms per update before, and 40, 54 and 52
after. The largest step was idle: in one timeline each, 0.65 s from publication to opening before, and
0.14 s after. The leader asked for candidates only once a heartbeat had reported some. It now asks
unprompted for `node_timeout_seconds` after a round, and polls a young round more often.

## A 32 MiB model

With 1,500 instant phones, seal to publication took 5.7, 4.3 and 4.3 s before, and 1.1, 1.2 and 0.9 s
after. The whole round gained less: 20.7, 17.0 and 19.7 s before and 20.6, 16.3 and 12.8 s after, with
100, 80 and 102 CPU-seconds before and 110, 86 and 65 after. In the first two pairs the transfers took
3–5 s longer. A pause of 1 s before the last commit explains a part, and was limited to 0.5 s for the
third pair. The rest is unexplained, so no CPU gain is claimed.

## Not done

- **etcd** used 30 CPU-seconds over a whole paced run, and 53–61 with 32 aggregators. One member took
  4.7 ms for a transaction that reads one key, and 7.5 ms for 105 keys, so a smaller state would gain
  little. `GOGC=400` saved about a fifth in one run, but memory is short too. Fewer heartbeats would
  take slack from the failure detector.
- **safetensors** copies what it encodes and decodes. A derivation still has 23,000 page faults, and I
  estimate that these copies cause most of them. Avoiding them needs a writer of our own.
- **Sending the sum to the followers while the optimizer runs** can gain at most the optimizer's 0.1 s.
- **80 MiB models.** In one run with these changes, publishing took 4 s of a round's 26 s. The rest is
  transfers, and such an upload never fits the default `upload_memory_bytes`.

## The convoy was not the whole tail

With the fixed order, the last 1% of the uploads on separate machines still took up to 11 s with 8
machines and 66 s with 2 (promise-check.md). Their network loses packets and the namespaces do not, so
the next step is `benchmarks.scaling` with packet loss and TLS.
