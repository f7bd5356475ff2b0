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
| etcd's timeouts and all hedges count at most 0.1 s of each loop iteration (`limit_wait`). | A transaction's reply needs about ten iterations, so at 0.2 s each a node "lost etcd" although etcd had answered at once. That happened 8 times in 90 s without a fault, and preceded the elections. |
| A follower answers `StoreVersion` with "not yet" after one node timeout, and the leader asks again. It hedges after its own derivation's time instead of half of it. | A third of those requests timed out after 6 s. The leader then sent 44 MB to a follower that was about to have them. |
| A coordinator collects garbage by time, as an aggregator does. | Collections took 9% to 11% of its time, and now 1.4% to 2%. |

## Leadership

| Before | Now |
|---|---|
| Four writers of the leader's key: the election, the resignation, the handover of a slow leader and that of an upgrade | One, `coordinator/election.py` |
| `ElectionDelay` guessed from earlier late heartbeats and silent sites whether a leader was only busy. The election and the placement each kept copies of it. | After a quarter of the timeout, the other coordinators poll the late one. Its reply counts like a heartbeat, in the one failure detector, for up to four further timeouts. One without etcd says so, and gets no extension. |
| One missed probe of 2 s resigned a leader with a failing job. All its jobs moved, and it got none until every peer answered. | No resignation. A heartbeat lists the live peers that have failed every probe, with the transport's whole timeout. A job moves only to a coordinator that reaches what it needs, and an unfit leader is replaced only by a fit one. |

| Option | Why not |
|---|---|
| A TCP handshake as the evidence of life | The kernel completes it for a paused process too, whose failover would take 10 s instead of 2. |
| Heartbeats from a thread or a process of their own | They would go on while the loop that leads the jobs is stuck. |
| A cap on the jobs of one coordinator | The jobs gathered because the others counted as dead or resigned. A cap would then leave jobs without a leader. The placement already balances over the live ones, and never over a minority. |
