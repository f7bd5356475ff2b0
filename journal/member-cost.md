# What an invited member costs, against its floor

## Problem

A steady round of 6,000 cost 76 server CPU-seconds against a goal of 36, and 63 of them were the aggregators'. Their profile was flat, and the simulator
cost more than the servers. All figures here are from a 32-core Xeon virtual machine, which is about half as fast as the EPYCs of the earlier entries.

`perf` on an aggregator: interpreter 44%, compiled kernels 17%, OpenSSL 15%, kernel 11%, libc 7%.
Wrong guess: the interpreter's build. **Debian's profile-guided Python cost the same as the plain one,** 1.298 against 1.304 and 1.299 ms per request.
Huge pages and longer batches do help, so the loops probably wait for memory. The machine has no hardware counters to confirm that.

## Method

As in server-cpu.md, the processes of one cluster ran different variants at once, with 400 or 500 invited per aggregator, beside other load.
A figure is a process's whole CPU time over its requests. `benchmarks.production` was the workload.

## Changes

| Change | Measured alone | Before | After |
|---|---|---|---|
| **The decoder keeps its codes in bytes.** Numba had widened each shift to 64 bits. | Not alone. Its division became two products, which have the same bits for every code. | | |
| **Strided rows are added whole,** in segments of 1,024, so each upload is read in order | ms per half of an 8 MB update, two runs, after the longer segments | 1.27, 1.66 | 0.85, 1.03 |
| **512-bit vectors,** which LLVM avoids on Intel processors | The same with its norms, three runs | 2.30, 2.16, 2.23 | 1.71, 1.71, 1.68 |
| **The heap is on huge pages** | ms per request, one run | 1.460 | 1.415 |
| **Python's objects are in that heap** | The same run | 1.415 | 1.381 |
| **glibc keeps 300 free blocks of a size,** not 20,000. They stayed at the peak of the fleet's arrival. | Peak MB, two runs. With 2,000 it was 861 and 718. | 938, 799 | 793, 672 |
| **A download starts in its request's turn.** Its head had waited behind every transfer. A speed test no longer changes the queue either. | Not alone | | |
| A token's signature is verified once per key ring, and a check-in derives the device's state once | Not alone. They had 1.3% and 3.4% of the samples. | | |
| A late receipt decodes only the manifest's updates | Not alone. It had 0.8%, in one stall at each opening. | | |
| **All of these, with 2,000 blocks** | ms per request, three runs | 1.171, 1.430, 1.086 | 1.017, 1.274, 0.921 |
| The same with 300, as it is now | The last two of those runs | 1.430, 1.086 | 1.226, 0.930 |
| | Their peak MB | 825, 748 | 793, 672 |
| **A busy simulator process polls its sockets and wakes its phones every 12 ms** | The simulator's ms per request, three runs | 1.118, 1.158, 1.030 | 1.028, 1.113, 0.953 |

simulator-cost.md had rejected the last one, because it delays an assignment by 6 ms on average. A saturated process delays it by seconds.
The delay counts against the product, and no phone's link changed.

### Downloads in the request queue

Short downloads then delayed check-ins, because their first turn is in the same queue. `python -m experiments.download_flood 240000` times a check-in on a new
TLS connection while 450 connections repeat a download. The machine was busy.

| While requests have a backlog, a download's head waits among the transfers | Median ms | Downloads a second |
|---|---|---|
| Always, also without a backlog (d4def0b, one run) | 9 | 4,572 |
| Never | 323, 302, 264 | 5,568, 5,962, 7,121 |
| Always | 27, 23 | 4,587, 5,070 |
| After 10 ms of backlog; after 30 ms | 44, 48; 73, 70 | 4,846 to 5,112 |
| **If the connection's last response was a download too,** alternated with "never" | 27, 20, 18 | 4,683, 6,052, 6,564 |

A cohort's opening is a backlog too, and requests may go first for half a second. So the third and fourth rows could delay the round's own downloads, which was not measured.
Those follow a check-in. A download that follows a check-in or a handshake adds about as much work to the queue as they did, so only consecutive ones can fill it.

## Tried or considered, and left out

| Option | Result |
|---|---|
| Poll the devices' sockets every 20 or 40 ms | 3% and 6%, one run each. It lengthens every step of a round, and limits a download to 100 or 50 Mbit/s. |
| Accept connections every 60 ms, so that handshakes share warm caches | 0.911 against 0.913 and 0.925 ms |
| Collapse all mappings, code included, into huge pages | 6.5%, about as much as the two settings above, which need no thread |
| Explicit vector code for the decoder; tiles aligned to cache lines | No gain over the compiler's loops |
| The simulator keeps OpenSSL's record buffers | No gain, and 100 MB more per process |
| The simulator starts check-ins in batches of 100 ms | 2.5% in one run, and its bursts would make the servers' batches larger than real phones do |
| The first range's latency instead of the empty speed test | Not built. Its head no longer waits for a turn, so the objection of device-measurements.md is gone. But one sample replaces the lower of two, and a phone's jitter is as long as a fast link's test. The simulator has no jitter to show that error. It would save about 2%. |
| One request for the whole prefetch; no early report | Not built. The phones that vanish during it would be unmeasured, which changes the dropout correction. |
| Norms from integer sums of the codes | Not built: under 2% since uploads are capped, for a second path and other last bits |
| Kernel TLS, and with it `sendfile` | The kernel lacks it. `cryptography` binds no read-ahead either. |
| A compiled front end | Not built, since the product is Python. Only that removes the rows of logic below. |

## The roofline, and what remains

[cpu-targets](cpu-targets.md) has a later comparison with d4def0b.

    python -m benchmarks.production --no-slow-node --small-fleet --rounds 8

One run at e1f81a2a on the idle machine, with the sampler of `experiments.cpu_profile`: valid, verified, rounds of 7.9 s. It precedes the smaller block cache and
the cheaper receipts. Other changes had also lowered the bytes since the 76 s, from 10.3 to 5.9 GB, so the difference is not only this entry's.

An invitation has 2.1 handshakes of 0.92 ms, 9.2 requests of 25 µs, 0.98 MB at 0.55 ms, and 0.13 ms of additions. That floor is **2.85 ms, and it costs 10.2.**
The aggregators' rows are shares of the samples, and include their 11% in the kernel.

| CPU-seconds per round | Measured | Floor | What would lower it |
|---|---|---|---|
| Handshakes, accepts and closes at aggregators | 8.5 | 11.8 with the next row | Fewer connections: 1.5 per invitation would have a floor of 8.3 |
| Selectors | 5.3 | | Fewer first contacts. This fleet turns over in 450 s. |
| Check-in logic, for 3.4 check-ins per invitation | 9.3 | 0 | Compiled code. No function has over 1.5%. |
| Heads, short replies and speed tests | 6.9 | 1.4 | The same |
| Polls, timeouts, keepalives and garbage collection | 3.0 | 0 | The same |
| Downloads, 4.8 GB | 3.7 | 3.3 with the next row | Kernel TLS, or a CDN |
| Uploads, 1.1 GB, with tickets and receipts | 2.7 | | |
| Validation, norms and additions | 5.6 | 0.8 | The floor has no norm, and no pass over the sum for every 32 updates. A quarter of the row is Python. |
| Checkpoints, models, derivations and etcd's client | 7.3 | 0 | It is 0.9 s per aggregator, whatever its share. Fewer aggregators would lengthen the opening. |
| Coordinators; etcd | 5.9; 3.4 | 0 | |
| **All** | **61.5** | **17.2** | |

**The goal of 36 s is missed.** The floor and the coordination already take 34 s, which leaves 2 s for all of a member's logic.

**The simulator does not cost less than the servers:** 62.8 s. Its handshakes are 28% and its records 12%. A quarter of a handshake is the P-384 key share
that the machine's OpenSSL policy adds, by `perf`.

**Memory:** the largest aggregator had 1.2 GB in that run, of which 150 MB are libraries that the processes share. It was not measured at full size with the smaller block cache, whose 130 to 145 MB would leave it **above the goal of 1 GB.**
An idle one has 160 MB of its own. With 500 invited, Python's allocations were 275 MB: 82 of pooled arrays, 24 of models, 22 of derived files and 16 of the sum.

**With `--cdn`** the aggregators did not get cheaper, so **the goal of 24 s is missed too.** In one run each with 2,000 invited on a busy machine, their last four rounds cost
13 to 19 s with it and 15 to 17 s without, and nginx 7 to 11 s more. Downloads are only 8% of their time, and their connections rose from 2,900 to about 3,500,
probably because one that is idle during a download closes. The CDN had 2.4 to 3.4 connections per invitation, for rates and files. Its gain is the servers' bandwidth.
A full-size run, before the rate reads were limited, saturated the simulator and was stopped.
