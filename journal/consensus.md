# Consensus: heartbeats and compare-by-value on etcd, with no leases or watches

Nodes have since got [a watch that checks itself](control-plane.md).

## Problem

Leader election, shard ownership, the seal and the latest-version read all need one order of events.
etcd provides it, but the builds that can be installed here (3.4.16 and 3.4.23) have known stale-read,
watch and lease bugs, and an operator's own etcd may be just as old.

## Options

| Option | Why not, or why |
|---|---|
| Our own Raft in Python | Most of the risk of the project for none of its value. Not built. |
| Leases for liveness, watches for changes, plain reads | The usual recipe. A range read uses ReadIndex, which is stale after a pause or leader change before 3.4.42; watches lose events; a lease is at least 2 s and restarts at every etcd election, which adds to a failover. Each would need a second mechanism behind it. Not built. |
| **One transaction per poll: write a heartbeat, read all hot state** | It goes through the Raft log, so it is linearizable on every build. The same request is the heartbeat, the change notification and the batched read. Chosen. |

The price is one log write per node per poll (4 per second when idle) and a read of a few KB.

## Decisions that followed

- **Compare values, not revisions.** Revisions can move backward after a crash during compaction or
  a restore. Every record that is compared contains a counter that only grows (term, round ID,
  epoch, sequence), so there is no ABA.
- **Ignore `succeeded`.** A transaction is hedged to several members and may apply twice or late, so
  the flag of the copy that answers means nothing. Both branches read the state, and callers look at
  that. The leader is level-triggered and has no code at all for an unknown outcome.
- **One transaction at a time per node.** With two in flight, replies can arrive out of order and
  the node's view can move backward. Ordering them by revision would bring revisions back.
- **Silence counts only while the observer can read.** The first plan compared heartbeat age with a
  timeout. After an etcd election every heartbeat is old, so the first node to recover would depose
  the leader and move every shard.
- **No wall clock.** A deadline in wall time lets one aggregator that is an hour fast refuse a third
  of every round, which is below the quorum forever. The cluster clock is the maximum of the times
  in the heartbeats, advanced by each node's monotonic clock. It stops while every node is down. A
  first design added the wall time elapsed since a node's own last heartbeat to cover that; a clock
  that jumped during a restart would then have closed the open round. Instead a shard without a
  checkpoint lists the aggregators alive at the opening as its holders, so a round that outlives all
  of them is abandoned by the same rule as a lost checkpoint.
- **A confirmation is tied to a process.** A coordinator can fsync a version, confirm, lose its disk
  and finish catching up before the publishing transaction commits. The version would then be on a
  minority with nobody aware. That transaction compares the registrations of the confirming
  coordinators.
- **The version is part of a blob's path.** With a flat content-addressed store, deleting the blobs
  of a deposed leader needs a grace period, and a long pause defeats any timer. A blob under a
  published version that its record does not list can never be published.

## Measured

Three coordinators and three aggregators on loopback, five devices: from the last receipt of a
round, draining took about 60 ms, the seal 60 ms, and the next round opened 20–45 ms after the
publication. Most of that is the leader's 50 ms poll.
