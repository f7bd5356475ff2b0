# An overloaded cluster slows down instead of moving work

## Problem

With [24 jobs on saturated machines](bugs/portfolio-collapses-under-overload.md), every reaction to a fault added load. Late heartbeats moved shards,
nodes set themselves aside and reset their transfers, every process tested its link, and phones retried within seconds.
Each reaction assumes that another node is better off.

## One signal

A node is *congested* if three of its heartbeats in 60 s came more than half a node timeout after the previous one, while its host moved at least 8 MB/s.
It stays so for 60 s, and for 2 minutes one late heartbeat renews that.
The cluster is *overloaded* while more than half of the aggregators' hosts have a congested node.

| While it is overloaded | Cost |
|---|---|
| An aggregator or selector is dead after four node timeouts, unless a whole failure domain of several hosts is silent. | The crash of one process or machine takes 8 s to detect instead of 2. A lost site or coordinator still takes 2 s. |
| An aggregator gives up a shard after 16 s of failed checkpoints instead of 4. | A partition between aggregators delays receipts for that long. |
| Late heartbeats of aggregators and selectors are no outages for `flapping`. Restarts still are. | |
| They start no link test, unless their host is impaired already. | A link that fails meanwhile is found after the overload, or by the timeout. |
| A node calls itself `unreachable` only if no aggregator is set aside. | A second such node keeps its shards. |
| A job invites one cohort ahead instead of up to three. | A round takes at least as long as a prefetch. |

Without an overload, only the first ready node of each role on a host tests its link. Once the host is impaired all do, as before.

These options were compared by reasoning, and not built:

| Option | Why not |
|---|---|
| Lost pings as the signal | A lossy site raises the loss of every node that pings it, and would hide itself. Heartbeats cross only the node's own link. |
| `is_link_full` as the signal | It needs 80% of the peak rate, and the collapsed links carried 35% to 58% of theirs. |
| A timeout from each node's own gaps, as in phi accrual | A node that pauses or has a slow link would extend its own timeout. |
| Late heartbeats without the traffic condition | Repeated elections of etcd would delay the failovers that follow them. |
| A priority for heartbeat packets | The full queue was a tunnel's, which has no classes. |
| Only a cap on the set-aside nodes | One exists, at half. A lower one would also apply to a lossy site, and false findings would always fill it. |
| Starting the jobs some seconds apart | Rounds run back to back, so the demand returns at once, and a job on an idle cluster would wait for nothing. |

## Measurements

`python -m experiments.congested_links DIRECTORY` runs three jobs for 120 s on three machines of two aggregators, whose links of 12 MB/s queue for up to 1.5 s.
Old and new alternated on three cores of a shared host. No version was verified, and the rules were not measured one by one.

| | Before | After | The first attempt, one run |
|---|---|---|---|
| False deaths | 16, 7, 16 | 1, 5, 1 | 12 |
| Shard moves | 23, 17, 40 | 2, 6, 1 | 18 |
| Nodes that asked to be set aside | 2, 3, 3 | 0, 0, 2 | 0 |
| Results of link tests | 88, 50, 81 | 38, 34, 37 | 32 |
| Versions | 9, 7, 9 | 11, 12, 10 | 9 |
| Updates in them | 1,825, 1,669, 1,976 | 2,539, 2,671, 2,506 | 2,095 |
| Abandoned attempts | 0, 0, 0 | 1, 0, 0 | 0 |

- The first attempt took any silent failure domain for a lost site, but one queue silences all nodes of a host. It also missed that checkpoint timeouts move shards, and its signal lapsed once the throttling worked.
- With queues of 20 ms, one job on links of 10 MB/s only slowed down, also before the change. It takes a deep queue to delay heartbeats.
- The signal needs three late heartbeats, which took 15 to 35 s in the three runs whose logs I read. Until then nodes react as before.
- Coordinators still test their links against congested aggregators. The two findings after the change were coordinators that called themselves `slow`, 4 s before the signal. They are not exempt after it either, because a slow leader of etcd makes all heartbeats late too.
- A machine of two aggregators at 20 Mbit/s was set aside after 5.7 s, against 5.5 s (`benchmarks.placement`, one run each). The fault script `impaired.toml` had no violation.

## First contacts

A full link loses the refusal of a handshake. So a phone that has had no reply for 60 s treats its second timeout in a row as a refusal, and waits for up to 120 s.
The first timeout still leads to another entry URL at once. With connections that time out after 5 s and mean delays, a phone makes 3 attempts in its first 2 minutes instead of 7.

- The long delay after any two timeouts would cost a small fleet minutes after a short outage. Its phones have had a recent reply, and keep the bound of 5 s.
- Waiting for a third timeout would keep most of the amplification. The price of the second: while one of three sites is silent, up to a ninth of the first contacts try it twice and wait. Members never do.
- The JavaScript client tried the entry URLs in the app's order, in which neighbors often share a site. It now shuffles them, as the others do.
- A simulated phone inherited the backoff of the one that it replaced, which no real phone could know. It now starts without one.

## Coordinators

In [the fifth run](time-breakdown.md#the-fifth-run-the-coordinators-pass-the-jobs-around) the aggregators held, and the same feedback appeared among the coordinators. Their loops ran for about 60% of the time, and heartbeats were late in bursts.
One that was late got no job for 30 s, so its jobs went to the few that were not, which then became late. They called themselves `flapping` 14 times, and one led all 23 jobs.

| Change | Why |
|---|---|
| The exclusions apply only while a majority of the coordinators remains. Otherwise every live one leads jobs. | A commit waits for a majority anyway. A cap on each one's load would need a second threshold, and a rule for failed leaders. |
| While most coordinators are congested, their late heartbeats are no outages, and they test no link. | As for aggregators. A slow leader still hands over by its commit time. |
| Meanwhile only a majority derives a version, also after a late follower. | There were 4.1 derivations per version instead of 3, because someone was always late. |

The three were measured only together.

## Versions in transit

In [the sixth run](time-breakdown.md#the-sixth-run-faster-until-the-region-is-lost), two of five coordinators were lost and a third was slow. Every job's storage then timed out at that one and at the lost ones.
The leaders resigned in turn, and each successor started all jobs' transfers together.

After one late publication, a leader sent each version to all four peers at once, the dead ones too: for 23 jobs of 44 MB, about 370 requests and 4 GB.
A manifest has a timeout of 6 s, and its failure cancels the version's other blobs. So the transfers restarted instead of finishing.
With the nodes' transport alone, TLS, loopback and two of four receivers paused, such a burst delayed a timer of the sender by 3.6 s, and 5 of 23 versions timed out (one run).

| Change | Why |
|---|---|
| At most two versions of 4 MiB or more are in transit to one coordinator. The others wait in order, before their timeouts start. | The first ones finish. With one, a link would be idle during each fsync. Smaller versions do not wait, so a large job cannot delay them. |
| A coordinator without heartbeats gets blobs only after it has answered a probe. | A dead one then costs no encryption, no buffers and no position in the queue. Skipping it would fail if it only lacks etcd and the majority needs it. |
| A waiting version probes its coordinator after each `node_timeout_seconds`, and fails without an answer. | The first queue lacked this, so the versions for a lost coordinator timed out two at a time. On the virtual clock, with one follower cut off and the other refusing for 1 s, the last of 24 was stored after 72 s. It is now 8.6 s, and 6.3 s without a queue. A slot can be idle until a probe's reply, which was not measured. |
| A cancelled or timed-out blob or checkpoint resets its connection. | A closed TLS connection keeps sending, and keeps its buffers for up to 30 s. |

Longer timeouts were not built: all versions would still finish together and late, and a real failure would be found later. A version is still fsynced on a majority before it is published.

On the virtual clock, 24 versions for a follower with a slow disk timed out before, and now each blob is sent once (`tests/state_machine/test_blob_transfers.py`).

A local cluster ran `benchmarks.portfolio --cohorts 12x6` on six shared cores. Two coordinators were paused. A third was paused for 55 s, and then ran for 30% of the time.
One run each, with all changes together but the probes of waiting versions, and no version was verified:

| In the next 45 s | Before | After |
|---|---|---|
| Versions | 0 | 6, the first after 28 s |
| Resignations | 4 | 3 |

The third coordinator also missed heartbeats and probes, which then made leaders resign. Without the long pause, the old code kept publishing.

**The sixth run's busy loops were not reproduced.** One was 99% busy in user mode for 14 s while it led no job, moved 2 MB/s, and still forwarded etcd's log lines within 20 ms.
I suspected the closed connections, whose 30 s match the end of that period. But the local loops stayed below 30%, also with the two coordinators disconnected, and a profile showed no dominant function.
The cause was [a queue of abandoned connections](late-replies.md#the-count).
