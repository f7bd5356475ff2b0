# Cancelled requests, and one WebSocket for all polls

## Problem

In three regions, etcd logged 738 abandoned handshakes in one training run. In a run of three jobs on four busy cores, TLS handshakes between
nodes took 0.35 of the nodes' 2.15 cores. HTTP/1.1 cancels a request by closing its connection, and we cancel often: each hedge has a loser, and a poll has a timeout of 1 s.

- A confirmation by another etcd member was hedged after 0.125 s. A new connection across regions needs three or four round trips, so it always lost, and the next one started from nothing.
- A transaction was hedged after 0.33 s, which a distant node needs without any fault. The second copy of a write fails its comparison, and every node must then confirm a reply.
- A blob of 18 MB was hedged every 0.5 s, to up to four coordinators, because its size was not passed.
- A leader opened a connection for each concurrent poll, and 24 jobs poll at once.

## Options

| Option | Result |
|---|---|
| **An etcd request runs on after its caller is cancelled** | Abandoned handshakes in the same training on separate machines: 738 before, 0 in a later commit with all of these changes. A late write was always possible. |
| **Hedge a transaction after three times the mean duration,** between 0.33 and 0.67 s | Not measured alone |
| The same shield for polls | Kept the connections, but a leader of 24 jobs still opened 21 a second, and an HTTP request costs each side about 0.9 ms on busy cores. It is in commit e6bbfe64. |
| Merge the polls of one loop iteration | Only steering's polls coincide. Not built. |
| **One WebSocket per peer for every `PollRequest`** | With 24 jobs, five coordinators sent 340 polls a second and opened 0.03 connections for them. |

No poll's handler waits, so the server answers in order. An error goes back as a reply, since the connection also carries other jobs' polls.
The token is checked for each message, so a retired one ends at once. A peer that refuses the upgrade gets ordinary requests for a minute.
The first version chose by the nodes' format, which would have broken a `peer_listener` behind a proxy without WebSockets.

**A silent connection.** After a partition, TCP's backoff can keep it silent for seconds, so after 1 s new polls open another.
The first version then discarded the old one. On saturated cores a handshake takes longer than that, so no connection would ever have been used twice.
Both are now kept, and the first that answers is used.

## A late read made every later one late

A value that a member has stored for over 1 s was confirmed by two others. That time counts from the start of the previous read, so it includes a heartbeat's interval,
two transactions and the last confirmation. Across regions, one slow reply kept a node in that state: aggregators sent 134 confirmations for 52 transactions a second.
With 3 s they sent 17 for 64, in a run that also had the other changes. **The price:** a bit that flips on a member's disk in those 2 further seconds is read unconfirmed.
A review kept it: job and version records have a checksum, and the watch, which delivers most changes, was never confirmed.
