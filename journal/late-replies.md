# A late reply costs neither a connection nor a leadership

## Problem

With 24 full-size jobs, [the loss of a region stalled every job](bugs/portfolio-collapses-under-overload.md), and one coordinator ended up leading all of them.
TLS handshakes were 30% of each surviving coordinator's loop, and nobody knew their caller.

## The count

deead80c ran once at full size ([the eighth question](time-breakdown.md#the-eighth-question)), with a counter of new connections by request type in every node. It had 3 versions in the 95 s of the loss.

| Per node and second | No fault | Region lost |
|---|---|---|
| A coordinator opens, for `SumSlices` and `GetReports` | 1.7 | 1.0 |
| For `PutBlob` and `GetBlob` | 1.1 | 2.2, of which 1.9 never connect |
| For everything else, mostly to the lost nodes | 1.5 | 12 |
| An aggregator opens, for `GetModelPart` and `GetBlob` | 0.6 | 1.2, of which 1.0 never connect |
| **A selector opens, for `GetBlob`** | Under 0.1 | **7.8, of which 7.7 never connect** |
| **A coordinator completes a handshake** | 4.1 | **0 from second 20 to 95,** on the two whose series I read |

**The wrong guess was that cancelled sums open the connections.** They are one or two a second. The handshakes were incoming ones, and nearly all were for clients that had left:

1. libuv accepts one connection per loop iteration. A coordinator's timers were late by 0.05 to 0.3 s, so it accepted about ten a second. Its peers' round-trip measurements alone use eight.
2. The phones of the lost region failed over to the selectors, with downloads and requests for receipts. 24 selectors each fetched the models and manifests of 24 jobs,
   through one cache of eight entries that evicted fetches in progress, and hedged each fetch to all five coordinators.
3. The accept queue holds 16,384 connections, first in, first out. Once its delay passed the clients' timeouts, every accepted connection was already abandoned, and still got a handshake.
4. Every request on a new connection then timed out, and every timeout closed a working one. Stores and probes between live coordinators failed, so their leaders resigned.

That also explains the earlier run's loop that was 99% busy with no job and no traffic: it was draining its queue. The devices' listener [had this fix already](data-path.md), and the peers' did not.
One machine could not show it, since its loops were never both slow and flooded.

## Connections

| Change | Why |
|---|---|
| Every aiohttp listener accepts up to 128 connections at once, and closes one whose client has left without a handshake. | The queue stays short, and an old one is cheap to drain. A shorter backlog would drop the SYNs of live peers, which repeat them only after 1 and 3 s. |
| A node that does not work for a job asks two of its aggregators for a copy, and loads the models only if both fail. | A redirect would also work, but every node serves these URLs today. |
| It fetches two manifests at a time, keeps 64, and starts with the job's derivers. | All nodes started with the same coordinator. |
| A cancelled request runs to its end, unless it sends or fetches a whole file. | HTTP/1.1 cancels by closing. A file of 8 to 18 MB costs more than a handshake. |
| etcd's timeouts and all hedges count at most 0.1 s of each loop iteration (`limit_wait`). | A transaction's reply needs about ten iterations, so at 0.2 s each a node times out although etcd answers at once. Coordinators "lost etcd" 8 times in 90 s without a fault, and each election followed such a loss. In the later runs they never did. |
| A follower answers `StoreVersion` with "not yet" after one node timeout, and the leader asks again. It hedges after its own derivation's time instead of half of it. | A quarter of those requests timed out after 6 s. The leader then sent 44 MB to a follower that was about to have them. |
| A coordinator collects garbage by time, as an aggregator does. | Collections took 9% to 11% of its time, and now 1.4% to 2%. |

## Leadership

| Before | Now |
|---|---|
| Four writers of the leader's key: the election, the resignation, the handover of a slow leader and that of an upgrade | One, `coordinator/election.py` |
| `ElectionDelay` guessed from earlier late heartbeats and silent sites whether a leader was only busy. The election and the placement each kept copies of it. | After a quarter of the timeout, the other coordinators poll the late one. Its reply counts like a heartbeat, in the one failure detector, for up to four further timeouts. One without etcd says so, and gets no extension. |
| One missed probe of 2 s resigned a leader with a failing job. All its jobs moved, and it got none until every peer answered. | No resignation. A heartbeat lists the live peers that have failed every probe, with the timeout of a job's requests to them. The transport's whole timeout [left a gap](bugs/leader-with-slow-links-keeps-job.md). A job moves only to a coordinator that reaches what it needs, and an unfit leader is replaced only by a fit one. |

| Option | Why not |
|---|---|
| A TCP handshake as the evidence of life | The kernel completes it for a paused process too, whose failover would take 10 s instead of 2. |
| Heartbeats from a thread or a process of their own | They would go on while the loop that leads the jobs is stuck. |
| A cap on the jobs of one coordinator | The jobs gathered because the others counted as dead or resigned. A cap would then leave jobs without a leader. The placement already balances over the live ones, and never over a minority. |

## Memory

| Cause | Evidence | Change |
|---|---|---|
| A TLS connection keeps a buffer of the size of its largest write. | On loopback, 19 MB for each connection that had served 16 MB; 5.2 MB with writes of 4 MiB, and 2.3 with 1 MiB | A reply is written in blocks of 2 MiB. Smaller ones would each wait for a busy loop. |
| My first `limit_wait` was a closure that scheduled itself. That cycle kept each task and its blobs until a full collection, which had just become rarer. | The second run below had 6.2 GiB. Locally, all of 1.6 to 2.0 GiB of garbage hung on that cycle, and without it none had a large buffer. | It is an object, and a test checks that no cycle remains. |

## Results

One run each, on other machines of the same types, with the region of two coordinators cut off 170 s after the start. The changes were measured only together.

| | deead80c | With all but the memory's changes and most of the selectors' | 77aff7f2 | Target |
|---|---|---|---|---|
| Seconds observed without the region | 95 | 134 | 150 | |
| Versions a second, before; without the region | 0.84; 0.03 | 1.21; 0.74 | 1.35; 1.09 | |
| Each job's longest wait, s | 84 to 130, until the end | 33 to 77 | **23 to 42** | |
| That less its usual round, s | 47 to 104 | 14 to 62 | **8 to 24,** median 14.5 | 15 |
| Elections, before; without the region | 3; 8 | 0; 1 | **0; 0** | 0; 1 |
| Live coordinators taken for dead, before the loss | 32 log lines | 0 | 0 | |
| Most jobs on one survivor | 24 | 13 | **10** | 10 |
| A coordinator's peak memory, GiB | 3.3, without a catch-up | 6.1 | **3.07,** with the catch-up | 3 GB |
| Attempts lost | 0 | 0 | 0 | 0 |
| Verified | Not tried | Not tried | **All 368 versions** | All |

- In the last run the cluster's leader was outside the lost region, so no election was due. In the second it was inside, and one election replaced it after 3.5 s.
- The hosts took 7% to 31% of the survivors' time in the first run, and 1% to 4% in the last. In the second they took 63% to 76% of one survivor's for 35 s.
  Its loop then paused for up to 2.4 s, it counted as dead, and its jobs moved. So the middle column overstates what the selectors' changes gained, and the first is worse than an earlier run of that commit (37 to 114 s).
- In the last run, 28 of 44 machines of phones reported a saturated process at some time.
- Three of the five longest waits there had 9 to 11 s for the parent's blobs, on a survivor that had not derived that job before. It now loads them as soon as a coordinator fails. That came after the run.

## What remains: bulk work on the control loop

Eleven jobs missed the 15 s. [The time's table](time-breakdown.md#the-eighth-question) shows that every step is slower on three coordinators, whose machines are 60% idle.

| A surviving coordinator's main thread, by samples | No fault (all five) | 5 to 35 s after the loss | 50 to 80 s after it |
|---|---|---|---|
| TLS reads and writes, with their waits for the interpreter lock | 25% | 19% | 20% |
| TLS handshakes | 2% | 19% | 7% |
| Idle, or inside uvloop | 32% | 11% | 15% |

No other function has 3%. Its timers are late by 0.07 to 0.12 s in the mean, and a commit takes 0.8 s instead of one round trip of 0.15 s. OpenSSL releases the interpreter lock for each record of 16 KiB,
and the optimizer's threads take it. Per second, a coordinator also sends about 200 polls, of which up to 94 are `GetFleetRanks`, and catches up on 21 MB of versions that it has not derived.

**A design for that, which was not built.** Only the optimizer [runs in a worker process](worker-process.md) now, because moving the transfers too gained nothing on one machine. The plan was this. Each coordinator starts two worker processes, with a port of their own and the same blob directory. A job belongs to one worker, by a hash of its ID.

1. The workers serve `GetBlob`, `GetModelPart`, `PutBlob` and `StoreVersion`, and run `ShardReducer`, the optimizer, `store_blobs` and the catch-up's fetches. `Node` gets their URLs; a node without them is asked as today.
2. The leader's own derivation becomes a `StoreVersion` to its own worker. The reply grows by the version's record, its manifest and the guard's levels, which is all that the driver reads of a `Publication`.
3. A worker follows etcd with a `ClusterView` that writes no heartbeat. It replies with its coordinator's instance, so the publishing transaction is fenced as today. Its exit ends the coordinator.
4. Private and plugin jobs send their blobs from the worker, since only the leader derives them.

The control loop then keeps polls, commits and cohorts, about 40% of today's samples. The alternative to compare is one more event loop in a thread, which needs no protocol but keeps the shared lock.
The polls and commits have [their own entry](control-path.md). A hedge that sees a transfer's progress would save the 14% to 43% of blob fetches that are now cancelled.

## The second count

After [the speed changes](time-breakdown.md#the-loss-of-a-region), the survivors' loops still lagged for a minute. The entries above blamed the blobs. The counters showed that the handshakes were back, for a shorter time.

| Per second, 10 to 25 s after the loss and 25 to 50 s after it | 57d3ae00 | Manifests from an aggregator | Entries from an aggregator |
|---|---|---|---|
| The 24 selectors' finished `GetBlob` requests | 82; 73 | 130; 90 | Under 1; 1.5 |
| Their new connections for those | 50; 68 | 72; 78 | Under 1; 1.5 |
| The 36 aggregators' new connections for `GetBlob` | 12; 6 | 27; 36 | 6; 3 |
| Connections that the three coordinators accept | 43; 62 | 76; 64 | 29; 22 |

Each column is one run, on other machines.

**The first fix failed.** A selector asked one of the job's aggregators for the manifest, which that one had cached. I had assumed that devices ask about the last two rounds. A trace showed that they ask about every round of the last two minutes,
about 240 manifests, of which a selector keeps 64 and an aggregator serves only the recent ones. The relay's own fetches then lost their hedges too.

**Those devices are the simulator's silent dropouts.** Such a phone sleeps for 120 s inside its upload, and the SDK's outage probe wakes it when its aggregator dies. It then asks for its outcome. That is a flaw of the simulator, which guards
its downloads against it. I left it, so that the runs stay comparable, and because phones that return from a suspension can do the same.

| Option | Why not, or result |
|---|---|
| A larger cache in each selector | The coordinators would still send each manifest 24 times. |
| Redirect the device to an aggregator | A device that cannot reach that one would get no answer. |
| A longer hedge | It delays a receipt after a coordinator's pause, and the bytes stay. |
| **Ask one aggregator per version for the device's entry** | [Built.](bugs/selectors-flood-coordinators-for-manifests.md) The request has the version's record, so the answer comes from a manifest with that digest. |

Each such request for an older version still costs its selector a linearizable read, up to 180 a second in all. etcd's members answered the aggregators as fast as before, so I added no cache.
The [scans](bugs/scan-delays-heartbeats.md) and [the stores](bugs/store-waits-for-lost-followers.md) have their own entries.
