# The whole portfolio publishes almost nothing on saturated machines

Status: open

24 full-size jobs no longer collapse while their fleet arrives. **In the latest run they stalled after a region's loss, and no run on separate machines has tested the fix for that.**

| [Run](../time-breakdown.md) | Before a loss | After a region's loss | Verified |
|---|---|---|---|
| Third, f0af6e8b | 21 versions and 16 abandoned attempts in 215 s | Not reached | None |
| Fifth, 6843ffa2 | Rounds of 18 to 52 s, and up to 18 jobs on one coordinator | A common stall of 50 s | 84 of about 300 versions |
| Sixth, 82db65cd | Rounds of 19 to 31 s, and no abandoned attempt | Almost no version for two minutes | None finished within the 120 s that all jobs shared |

## After a region's loss

All jobs sent their versions to all coordinators at once, and every transfer timed out. [They now take turns](../overload-control.md#versions-in-transit). These remain:

- The loops of two coordinators were up to 99% busy in user mode, also with no job to lead and 2 MB/s of traffic. No local run showed that, so its cause is unknown.
- A leader whose peers answer late resigns, and all its jobs move to one coordinator that is as busy.
- A coordinator that catches up asks the lost ones first whether a blob still exists, and waits for their timeout.

In those 14 s the process used 1.02 cores, of which 0.04 were in the kernel, so other threads did almost nothing. These causes did not appear, in one run each:

| Suspect | Check | Result |
|---|---|---|
| A retry or wait that returns at once, in catch-up, `StoreVersion`, hedged calls or elections | The virtual clock, with 23 blocked jobs of a tiny model, six aggregators, two of five coordinators cut off, and a third that stores nothing, for 112 s | At most 0.04 s of CPU per second on a coordinator without jobs. The task count did not grow, and all jobs resumed after the partition. |
| TLS buffers of stalled or cancelled connections | uvloop on loopback, 60 blobs of 16 MiB to a paused peer, and 60 replies of 8 MiB to a paused reader | At most 4% of a core at either end. This had the connection resets, which the sixth run lacked. |
| Job status and the operator client's probes | By reading | The observer sends at most 12 requests a second, and its stalled requests share one series of probes. |
| The dashboard's tasks, the health monitor and etcd's client | By reading | Each loop sleeps, or waits for a reply or a snapshot. |

The checks lacked full-size job records, the heartbeats of a large cluster, and a fragmented heap of 3 GB.
The logs end before the lost coordinators return, so they do not show why no verification finished. `verify_languages` has one deadline for all jobs, and reports a slow job like one without an answer.

**Next.** Repeat the sixth run, and profile the remaining coordinators during the loss.

## While the fleet arrives

`benchmarks.portfolio.hosts` ran once at f0af6e8b on separate machines: 24 jobs, 2.2 million new phones in 300 s, five coordinators, and nine machines
of eight cores with four aggregators and two selectors each. In 215 s it had 21 versions and 16 abandoned attempts. The main job's rounds took 32 s instead of 9, and seven jobs published nothing.
No region was cut off, and no version was verified. Those machines also [lack the cores](../time-breakdown.md) for rounds of 9 s.

**The trigger was the machines' packet path.** Each test machine sends its packets through a tunnel with one core. On the aggregator machines that core was 85% to 99% busy, with selectors and
aggregators behind it. After the first minute the aggregators' loops were half idle, and yet connections to them timed out after 5 s.

| Seconds from the start | 15 | 60 | 120 | 180 |
|---|---|---|---|---|
| MB/s per aggregator machine | 258 | 150 | 123 | 89 |
| An aggregator's loop is busy | 75% | 62% | 48% | 50% |
| A selector's loop is busy | 69% | 85% | 86% | 78% |
| Largest process, GB | 1.1 | 1.8 | 2.2 | 2.3 |

The control plane held: the coordinators had no election, and a version took 3.3 derivations.

**What made it worse,** in the order of their probable share:

| Cause | Evidence | State |
|---|---|---|
| A phone whose handshake is refused waits up to 120 s. One whose connection only times out, because the refusal is lost too, retries at once and then after up to 5, 10 and 20 s. | New connections of the small jobs' phone machines rose from about 500 to between 1,000 and 1,800 a second, while their arrivals were constant. | **Fixed** in all three clients: a first contact's second timeout counts as a refusal. |
| The phones' own tunnels then probably saturated. | All five rounds with no update belong to machines with three jobs, whose other CPU time was about one core. In `l20`, 191 phones were assigned at once, no byte of an upload was counted in 54 s, and about 100 got their refusal only at the end. | A limit of the test machines. These cohorts had not simply left. |
| Heartbeats share the link with devices. | About 46 false deaths of aggregators moved 150 shards. Their uploads started again, and the new owners fetched those jobs' files. | **Fixed:** an overload extends the timeouts that move shards. |
| Nodes compare themselves with the median, which random outages exceed. | 12 called themselves `flapping`, 7 `unreachable` and 2 `lossy`, under equal load. Each then reset its transfers. | **Fixed:** an overload suspends or limits these findings. By the leader's counts, the upper quartile exceeded the median by one outage in 6 of the 12 cases, and equalled it in the rest. |
| Every process of a full host tests its link. | 755 results of link tests. A test of loss opens 24 connections, and a test of the rate sends up to 40 MB/s. | **Fixed:** one process tests, and none in an overload. |
| After a failover the leases are unknown, so a round without a quorum waits for its deadline. | `l7` waited 150 s with 475 of 1,000 updates. | As designed: it may not abandon updates that can still arrive. |
| An aggregator that was set aside or replaced kept its last count of waiting members. That also disabled the detection of departures for the cohort. | Found by reading. The logs do not show the counts. | **Fixed:** the count expires after 30 s. |
| All 24 jobs start together, and each keeps three cohorts prefetching. | The first 45 s had the highest traffic, and the first false deaths came after 15 s. | **Partly fixed:** in an overload each job invites one cohort ahead. The jobs still start together, before the overload is detected. |

The fifth and sixth runs had [these fixes](../overload-control.md), and started the jobs 3 s apart.

**Test.** `tests/state_machine/test_overload.py` and `test_blob_transfers.py` cover the servers' rules. The whole run's command is in `benchmarks/portfolio/hosts.py`.
