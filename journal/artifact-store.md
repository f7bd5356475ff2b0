# The artifact store

**Problem.** Every miss of every CDN edge reached an aggregator, and a release's downloads depended on the machines that train.

The bucket holds exactly the [CDN's encrypted files](cdn.md), under their paths. So clients did not change, no token or plaintext reaches it, and the bucket may be public.

| Question | Choice | Rejected |
|---|---|---|
| Who uploads | Aggregators. The release command asks one per store, and commits after its read-back. | Coordinators, which would need `cluster.key`, and could then link devices across rounds |
| Does a round wait | No. At most 16 uploads run, each in a daemon thread, and the CDN's second origin is the aggregators. | Naming a difference only once it is stored: a slow store would then lengthen every round |
| Does a withdrawal wait | No. Its files were stored with their release. | |
| The current release | Stays a linearizable read at an aggregator or selector | A pointer in the bucket, which a CDN would serve stale |
| Expiry | One aggregator lists the prefix every 5 s. It deletes only names that this cluster's key authenticates. | A lifecycle rule, whose unit is a day, and which cannot see a withdrawal |
| Status | Each aggregator writes and reads 32 bytes every 5 s, and puts any failure in its heartbeat | Only the errors of uploads: an idle cluster would learn of an outage at its next release |

The same listing repairs: a release's object that is absent, or whose size or time has changed, is read and if necessary written again. That also fills a store that is configured later.

obstore retries for 30 s, so an outage first shows as a probe that exceeds 3 s. A release command gives up after 5 s, and the client repeats it, while the upload continues.

With a stalled store, `store.conf` costs the first request for each file 1 s. Nothing has run against AWS or a commercial CDN.

## A slow CDN

A client could not tell a trickling CDN from a slow link, and stayed. It now leaves a body that delivers under 96 KiB in 3 s, which is a quarter of the slowest simulated link.
A mistake costs little, because an aggregator continues at the same offset. A rule on the remaining time would have sent every slow phone's 8 MB to the aggregators. A CDN just above that rate is still kept.

This timeout also woke a simulated phone that had vanished silently in a download. It repeated the download at an aggregator, and was counted as a dropout twice. Its link now refuses any further request.

## The release wave

`python -m benchmarks.release_wave --cdn --wave-seconds 35 --rounds 2 --timeout-seconds 60` at 6bec307b, with the main job and the scenario of `production --small-fleet`, on an idle 32-core EPYC. Servers, phones and readers share those cores, and there is no bucket.

| Reads a second | Median read | 99th percentile | Wrong | Failed | `round_ratio` |
|---|---|---|---|---|---|
| 1,467, the default for 32 cores | 0.50, 0.21, 0.20 s | 3.37, 0.40, 0.39 s | 0 | 0 | none, 0.92, 0.70 |
| 3,300 | 14, 4.3, 14 s | 36, 12, 27 s | 0 | 0, 12, 0 | none |

All six runs are invalid, since the simulator was 97 to 100% busy. In four, the job published nothing for 60 s before the wave began, so they have no ratio, and the other two compare with disturbed rounds.
`production --cdn` saturated the simulator at that commit too, through its reads of the CDN's rate, which b506e2a7 reduced.
The rule for a slow CDN is an unlikely cause, since its timeout counts a delay of the event loop as one of 25 steps. In one run on two cores, with 400 invited of 6,000 phones and a simulator that was 100% busy,
six rounds published without a stall, and phones left the CDN 98 times, silent dropouts included. The stall was not reproduced at full size.
The readers verify signatures and decrypt 390 MB a second at the higher rate, so those rows do not show the servers' limit.

One valid run, at 97356ad5 on two cores of a busy machine, with 150 invited of 3,000 phones and the default 92 reads a second for 45 s: the median read took 0.21 s, the 99th percentile 0.47 s, none was wrong, and `round_ratio` was 0.98.
Its rounds of 28 s mostly wait for phones, so the ratio says little about the full-size job.

### Scaled to three cores

Each run had `--cdn --job cohort_size=N`, and a scenario with an `available_count` of 50 N / 3, `ramp_up_seconds=37.5` and `session_seconds=450`. The machine was busy, and other work shared the cores at least in the first, third and last two runs.
No read or download was wrong or failed.

| Invited | Reads a second | Wave | Median read | 99th percentile | `round_ratio` | Simulator's utilization | |
|---|---|---|---|---|---|---|---|
| 564 | 138 | 35 s | 0.41 s | 1.13 s | 1.04 | 0.99 | Invalid. Round 2 was abandoned with 14 updates, and version 2 took 54 s. |
| 564 | 138 | 1 s | 0.25 s | 0.36 s | 1.0 | 0.87 | Only for a trace |
| 900 | 138 | 1 s | 2.4 s | 2.6 s | none | not measured | Overloaded on purpose: no version in 90 s |
| **400, at 6843ffa2** | **138** | **60 s** | **0.25 s** | **0.71 s** | **0.96** | 0.70 | **Valid**, with 8,250 reads and rounds of 15.7 s |
| 400 | 310 | 60 s | 31 s | 84 s | 0.88 | 1.0 | Invalid |
| 200 | 310 | 45 s | 64 s | 126 s | 1.1 | 1.0 | Invalid. The reader's utilization was 1.0 too. |

138 reads a second are the target's 3,300 on 72 cores, scaled to three, which here also run the phones. One round of 21.6 s before the valid wave lowers its ratio, which is 1.02 without it.

**The stall follows the simulator's saturation.** In the overloaded run's trace, the median phone of round 1 was 12 to 15 s behind its own clock, and those of the next cohorts 22 to 29 s. That lag excludes waits for servers.
At the start, three cohorts download a whole model at once, and the simulator decrypts and compares each copy. Even the traced run without a stall had a lag of 10 s then. The servers shared the saturated cores and refused some check-ins, so
this does not exclude a fault of theirs at full size. My first guess, a kernel that compiles in round 2, was wrong: none was compiled then.

The benchmark hid both causes. It measured the simulator only after the ramp-up, so the stalled run reported a utilization of 0 and counted as valid. It did not measure the readers at all. Both now count.
In one sample at 310 reads a second, the reader used twice the selector's CPU time. The servers' own limit needs readers on other cores, and is not measured.

### With 0.7.0

The stalls of the first table were never repeated with the benchmark's later measurements. **Does the full-size job still stall on an idle machine of 32 cores, and is its simulator saturated then?**

**It did not stall in three runs,** at eb4058cd on one such machine, with the first table's command and scenario. That table's job had stalled in four of six, before the wave. All versions were verified, and no read or download was wrong or failed.

| Reads a second | Wave | Median read | 99th percentile | `round_ratio` | Simulator's utilization | Readers' |
|---|---|---|---|---|---|---|
| 1,467 | 35 s | 0.22 s | 0.40 s | 1.0 | 1.0 | 0.84 |
| 3,300 | 35 s | 2.7 s | 9.9 s | 1.15 | 1.0 | 1.0 |
| 1,467 | 5 s | 0.19 s | 0.34 s | 0.84 | 0.94 | 0.36 |

All three are invalid, since the simulator was still saturated. Version 1 took 29 to 30 s, and no later one over 16 s. Which change ended the stall is not known.
