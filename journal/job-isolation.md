# Isolating jobs

## The problem

In 0.3.0 a job's failure was the node's failure.

| Fault in one job | Effect in 0.3.0 |
|---|---|
| Its blob writes fail | Each leader resigned after 4 s: 141 terms in 300 virtual seconds. A healthy job whose selection takes 30 s starved, since a new leader restarts that timer. |
| An exception in its driver | It ended each coordinator that became the leader. |
| Its model cannot be fetched | Every aggregator gave up the shards of every job (by reading). |
| Its record cannot be decoded | Every node ended. |
| Its plugin hangs while it holds the GIL | The leader stopped its heartbeats (by reading). |

In the first case the healthy job now publishes 8 versions in term 1, as it does without the fault.

## When a leader resigns

Resigning is right for a leader that reaches etcd but not its peers, and it had to stay.

| Option | Why not |
|---|---|
| Resign if all jobs fail | With one job that is the old rule, and an idle job never fails. |
| Classify each error as transport or application | A timeout on one job's large blob looks like a partition, and hedged calls mix both kinds. |
| **Probe every live peer with a request that names no job** | Chosen. It costs one small request per peer and node timeout. |

The leader loses a job if the probes show that it lacks a majority of coordinators, the job's aggregators,
or every holder of a shard ([late-replies](late-replies.md)). The probes are
existing requests for an impossible job ID, so 0.3.0 answers them. An aggregator first gives up only
the failing job, in its heartbeat, and gives up all jobs only after its own probes fail.

## The blocked state

The reason is a field of the job record. A key of its own would also cover an undecodable record, but
a 0.3.0 leader would leave it stale, whereas it drops the field. Whether a record decodes depends on
the node's release, so that reason stays local to the node.

A blocked job keeps its sealed round, so no update is lost when the disk is repaired. An unexpected
exception may come from the round's own data, so that round is abandoned after 30 node timeouts. A
round that a plugin fails is abandoned at once, and the next opens after 2, 4, 8 … 600 s, because each
attempt costs a cohort's work. Other retries wait a quarter of the time that the step has been
failing. Unlike doubling, that prolongs an outage by at most a quarter.

## Plugins

A thread cannot be killed, and a segmentation fault in it ends the node, so a plugin's job derives its
versions in a child process. The process is reused, since importing PyTorch takes seconds. It runs the
whole derivation and not only the step, which keeps processes out of `core`. Built-in optimizers stay
in a thread and pay for no copy. Checking a plugin in `job update` used to import it on the event loop.

## Two failure domains

An owner waited for a replica in another domain, so with two domains the loss of one stopped all
commits. Requiring three domains would have changed the documentation and left deployments broken.
The owner now commits with as many replicas as there are live domains, and adds the copy when the
domain returns. A receipt promises only that a published round lists the update, so nothing unsafe
follows: a second failure abandons the attempt. Two live domains that cannot reach each other still
stall, because neither can tell which one is cut off.

## Idempotency keys

A longer list in the job record would move the limit and enlarge every write. Each key is now an etcd
key outside the state, written by the command's transaction and deleted with the job. The last 8 stay
in the record for 0.3.0's coordinators.

## What the tests found

- Schedules with three jobs hung at once: a wiped coordinator could not store the blocked job's blobs,
  and never became ready for the others.
- The first backoff counted from the end of the failed attempt. After a 6 s timeout it added 1.5 s, in
  which one of 2,000 schedules killed the last holder of a sealed shard. It now counts from the
  attempt's start. The weakness behind it remains: nothing replaces a lost replica after the seal.
- The first reason that reached the status was "fewer than 4 of 4 internal requests succeeded". Nested
  hedged calls dropped the inner cause.
- Catching exceptions would have hidden them from the schedules, so a logged exception now fails one.
