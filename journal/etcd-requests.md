# A slow etcd must not get more requests

## Problem

With 24 jobs of the small model on five cores, etcd stopped answering and did not recover. Its five members took 1.6 to 1.9 cores, against 0.5 when idle.
A counter in each of the 14 nodes showed about 160 requests a second, of which 5 were first attempts of heartbeats and 2 of commits.

| Requests a second | Cause |
|---|---|
| 90 new TLS connections | A request that timed out closed its connection. The next one needed a handshake with a client certificate, and timed out too. |
| 37 transactions and 19 confirmations for cohorts and plans | Every aggregator and selector reads every job's cohort, because it must recognize the members that it redirects. Each read was a Raft entry, with two confirmations and up to two hedges. |
| 34 confirmations of the failure count | The second copy of a hedged commit fails its comparison. The hedge started after at most 0.67 s, so a slow etcd got every commit twice. |
| 15 to 46 probes | After each change of the leader, every node timed 18 transactions to choose its member, and repeated that after 2, 4, 8 and 16 s. |

## Changes

| Change | Why it is safe |
|---|---|
| A request runs on for five timeouts, to keep its connection. Its caller still waits for one. | A connection must be established within one timeout, so no write is sent later than before. |
| A round's record has the digest of its cohort, as the heads have that of the plan. One member serves such a value, without Raft and without a confirmation. | The digest comes from the snapshot. A missing or different value is read again linearizably. |
| A transaction that writes a key that it compares is hedged after at most 1 s instead of 0.67 s. | Heartbeats keep their limit, and move the node to another member. |
| A choice probes each member once, and again only those that were 20 ms faster. A node whose transactions take under 20 ms probes nothing. | A member must now win three trials, so noise causes fewer changes and scans. |

**Wrong guess:** commits were first hedged without any upper limit. After a region's loss the mean duration is high, and that is when etcd drops forwarded proposals.
A leader then waited for the whole timeout, and moved no shard for 3 s.

## After the loss of a region

With 24 jobs and the region of the leader cut off, the logs showed four more causes of delay.

| Finding | Change |
|---|---|
| The election came about 1 s after the first coordinator had seen the leader's death. etcd's own election makes the leader's last heartbeat late, which is the sign of a [busy leader](bugs/busy-leader-is-deposed.md). | No election waits if a failure domain of several hosts has gone silent since the leader's last heartbeat. The first version checked the leader's own domain and had no effect, because coordinators have none. |
| etcd's leadership followed the new leader after 2 s, and stalled all writes again while every job moved its shards. | It stays for 20 s after a coordinator's failure, unless its member is impaired or needs 0.25 s per commit. Comparing it with the new leader did not work: that one's measurement still included the lost region. |
| A commit of the most distant region takes 0.3 s, and a read waited only 0.25 s for the watch. Its aggregators scanned up to six times in 10 s, their heartbeats waited for the scans, and they were declared dead five times in a minute. | A read waits for twice its own duration, between 0.25 and 0.75 s. |
| A hedge can move a node to a member in another region. A commit is as fast there, so no choice moved it back, but the watch then crosses the regions. This was found by reading. | A probe is a round trip plus a transaction. |

None of these was measured alone. [The runs](many-jobs-at-once.md) have their sum, **which did not shorten the delay with the 8 MB model**.

## Options that were not built

| Option | Against |
|---|---|
| A limit on the requests in progress per member | After a partition, requests on dead connections would hold every slot. A queued confirmation would time out, and silence contradicts nothing. |
| A token bucket for hedges | Without the cohorts' reads, most remaining hedges are those of heartbeats, which need them. |
| Choose the member by its round trip alone, without Raft | It misses a member with a slow disk. |
| Read a cohort linearizably if the first member is slow | That is the request that an overloaded etcd must not get. The other members are asked for their copies instead. |
