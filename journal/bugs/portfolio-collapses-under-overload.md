# The whole portfolio slows down too much after a region's loss

Status: open

**The stall is fixed, and the wait is still too long.** In the latest run, 24 full-size jobs kept publishing while a region was cut off for 150 s, lost no attempt, and had all 408 versions verified.
Each job's longest wait was 10 to 44 s above its usual round, and 17.5 s in the median, against a target of 15 s. A coordinator with its worker had 3.76 GB, against a target of 3 GB.

| [Run](../time-breakdown.md) | Before a loss | After a region's loss | Verified |
|---|---|---|---|
| Third, f0af6e8b | 21 versions and 16 abandoned attempts in 215 s | Not reached | None |
| Fifth, 6843ffa2 | Rounds of 18 to 52 s, and up to 18 jobs on one coordinator | A common stall of 50 s | 84 of about 300 versions |
| Sixth, 82db65cd | Rounds of 19 to 31 s, and no abandoned attempt | Almost no version for two minutes | None finished within the 120 s that all jobs shared |
| deead80c, by an independent tester (a model) | Rounds of 20 s | Waits of 37 to 114 s, and all jobs on one coordinator | All 336 |
| deead80c again | Rounds of 19 to 25 s | 3 versions in 95 s | Not tried |
| 77aff7f2 | Rounds of 14 to 16 s | Waits of 23 to 42 s, and at most 10 jobs on one coordinator | All 368 |
| 57d3ae00 | Rounds of 13 to 15 s | Waits of 23 to 40 s and one of 60 s, one election, and at most 9 jobs on one coordinator | All 441 |
| Two runs with the first of the fixes below | Rounds of 11 to 17 s | Waits of 10 to 30 s and of 9 to 38 s above those, and once two elections and 15 jobs on one coordinator | None; all 350 |
| f8d7fb8b | Rounds of 10 to 15 s | Waits of 10 to 44 s above those, one election, and at most 9 jobs on one coordinator | All 408 |

## After a region's loss

**The cause of the stall.** A coordinator accepted one connection per loop iteration, and the selectors opened more than that for the phones that had failed over. Its accept queue then held only abandoned connections,
so no peer could connect for over a minute. Late heartbeats and probes moved the leaderships on top of that. [late-replies](../late-replies.md) has the count, the fixes and the runs.

Checks of retries without a delay, of TLS buffers, of status requests and of the dashboard had found nothing, since none combined a slow loop with many new connections.
That all jobs sent their versions at once was [a second cause](../overload-control.md#versions-in-transit).

**Cost.** A coordinator that hangs but still answers polls keeps its leaderships for 10 s instead of 2 to 4. A partial partition is acted on up to 2 s later. A loaded leader waits up to 10 s instead of 4 before it sends a version to another follower.

**What remained at 77aff7f2.** Blobs, sums and the optimizer shared a thread and an interpreter lock with the commits, so every step took two to three times as long on three coordinators.
The optimizer now runs in [a worker process](../worker-process.md), and blobs and sums still cross the loop. [No store, plan or move of a shard is repeated](../control-path.md) without need, and a round has one commit less.

**Those changes halved the time from a close to the next opening, but not the wait after a loss** ([run](../time-breakdown.md#the-loss-of-a-region)).

**Five further causes are fixed, and three runs on other machines show no shorter wait.** They are [the stores](store-waits-for-lost-followers.md), [the selectors' manifests](selectors-flood-coordinators-for-manifests.md),
[the scans](scan-delays-heartbeats.md), [an impaired winner of the election](impaired-coordinator-wins-election.md) and [etcd's returning leadership](etcd-leadership-returns-to-paused-machine.md).
[The runs](../time-breakdown.md#the-fifteenth-question) split a wait into its parts. These remain:

| Cause | Next |
|---|---|
| After the failover all rounds close together, and three coordinators publish about one version a second. | Take the blobs and sums off the loop. |
| A coordinator or aggregator whose host takes 40% of its time keeps its work. The commit time and the link tests exclude the loop's delay, because a node's own load would otherwise move its work in circles. | Steal does not depend on that load, and could be an impairment. It moved between machines within 15 to 30 s, so it needs a long window. Not tried. |
| Without a fault, 4 to 10 shards still move, when a late watch makes an aggregator scan several times in a row. | Write heartbeats beside a scan, or poll late aggregators as coordinators are. Not tried. |
| A fast survivor probably keeps the versions that its slow peers still derive. | Measure that, and drop a version's blobs once they are on its disk. |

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

**Tests.** `test_blobs_bypass_the_loop_that_commits` in `tests/integration/coordinator/test_control_loop.py` is the expected failure. `tests/unit/node/test_late_replies.py`, `tests/unit/aggregator/test_shared_manifests.py`,
and `test_late_coordinators.py`, `test_overload.py` and `test_blob_transfers.py` in `tests/state_machine` cover the fixes. The whole run's command is in `benchmarks/portfolio/hosts.py`.
