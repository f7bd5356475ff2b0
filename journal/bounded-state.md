# Bounded state

[A watch](control-plane.md) has since replaced the reads of the change log.

## The problem

Every transaction of 0.3.0 read every job record, at least four times a second on each node. 253 jobs
with 15 kB of settings exceeded the 4 MiB reply of etcd 3.4.16's gateway, and no node could read
again. The fix had to keep the keys that 0.3.0 reads and writes, and one transaction through the Raft
log per read.

## Options

Only the last was built; the others lost on these arguments.

| Option | Against |
|---|---|
| Check the capacity in `job update` too | Keeps the limit of 384 jobs, and the cost. It remains only while a 0.3.0 node is registered. |
| Move settings and inactive jobs to other keys | 0.3.0 cannot read that layout, a running job without devices stays in the read, and every reader needs a second lookup. |
| Watch | Our etcd builds lose and reorder events, and a watch is not linearizable. |
| Filter the range by `min_mod_revision` | The reply is small, but etcd still loads every value while it applies the entry, and deletions are invisible. This is the fallback, with a keys-only range. |
| Log the names of changed keys, then fetch them | A second round trip in most transactions of a busy aggregator. |
| Log a copy of every write | Opening 64 shards would exceed 128 operations, and shard commits would double. |
| **Log copies of job records and deletions; filter the other keys by revision** | A job record is written twice. |

## When the log is not trusted

A node scans all revisions after a start, an error, a failed comparison, a change of etcd member, a
truncation of the log or a node's registration, and always while a 0.3.0 node is registered. The
registration rule covers an old node that wrote and was upgraded between two reads. A scan compares
each key's revision for equality, so revisions that moved backward cause a full reload and not a
stale state. A node also scans once per as many transactions as there are keys, which finds a record
that was edited by hand at a constant amortized cost.

Trimming the log entry by entry needed a horizon and a revision comparison per key. Since a scan was
needed anyway, any writer instead empties the log when it has outgrown the active jobs. Their entries
overwrite each other, so steady training never truncates it.

## Limits of a request and a reply

etcd limits a range by keys and not by bytes. Each prefix therefore has a maximum value size, checked
before a commit, from which a reader derives its page size. Later pages are plain range requests at
the transaction's revision. Repeating the transaction until nothing is left was rejected: a slow node
in a busy cluster would never finish.

Adding up the largest opening found a second overflow. Each of 64 shard heads listed every aggregator,
which beside a cohort of 65,536 exceeds 1.5 MiB. A head now lists 16. Heartbeats listed every job with
candidates and every job that was ever overloaded; they now list 64 at a time.

## Costs outside etcd

Candidate pools, cache eviction, prefetching, blob catch-up and the dashboard's counters each looped
over all jobs for every snapshot, and every job's driver woke for it. They now get only the changed
jobs. A leader that upgrades 1,000 jobs queues 1,000 commits, so heartbeats bypass that queue.

## Measurements

`benchmarks.many_jobs` on an idle 32-core machine; [Performance](../docs/performance.md) has the final
figures. With 20 active jobs, each driver requested its own reads, and each commit waited for one.
Mean round time in three alternating runs, of which 2 s is the devices' training:

| Leader's polls | 1 job, s | 20 active jobs, s | CPU-seconds per round with 20 |
|---|---|---|---|
| One per job | 2.33, 2.43, 2.37 | 2.53, 2.49, 2.47 | 0.43, 0.39, 0.41 |
| Shared | 2.41, 2.35, 2.36 | 2.42, 2.40, 2.42 | 0.37, 0.32, 0.38 |

## `many_jobs --round-count 8`

Each job has 6 kB of settings, and an active one has 8 devices that train for 2 s, on 3 aggregators.
The figures are medians and ranges of three alternating runs on an idle 32-core AMD EPYC.

| Stored jobs | Active jobs | Round, s | CPU-seconds per round | Cores without devices |
|---|---|---|---|---|
| 1 | 1 | 2.36 (2.36–2.38) | 1.17 (1.06–1.26) | 0.28 (0.24–0.33) |
| 1,000 | 20 | 2.50 (2.46–2.58) | 0.48 (0.40–0.52) | 0.43 (0.41–0.56) |

CPU time per round falls because the active jobs share the heartbeats.
