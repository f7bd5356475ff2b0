# The history of attempts: times in etcd's records, an archive beside etcd

## Problem

A link to an abandoned attempt showed nothing 17 attempts later, because the job record keeps 16. No
record had a wall-clock time, and an earlier round was drawn with the present quorum.

## Times

| Option | Why not, or why |
|---|---|
| In the manifest | A new leader would publish other bytes. Not built. |
| Converted from the cluster clock | That clock stops while the whole cluster is down. Not built. |
| When a coordinator observes the change | A coordinator that was cut off records it late. Not built. |
| **In the version record and the round, set by the transaction that ends the round** | One value for all readers and no added write. Version pages and backups carry it. Chosen. |

The schedules in virtual time compare the version records of two runs, so `ClusterView` takes the wall
clock as an argument. A job in format 2 gets no version times: a 0.3.0 leader would drop the field from
the job record and not from the version key, and a restore compares the two.

## Old attempts

| Option | Why not, or why |
|---|---|
| An etcd key per attempt | etcd would grow with the job's age. Not built. |
| Pages of blobs, as for version records | Durable on a majority and in backups. But a page is immutable, while late refusals and events arrive after the round, and finding a page needs etcd, which the dashboard must not. Not built. |
| More records in `activity.msgpack` | The whole file is rewritten every 5 s. Not built. |
| **A SQLite database per coordinator, which fetches its peers' changed rows** | Indexed, in the standard library, and off the rounds' path. Chosen. |

The job record covers the second before a write, since a restarted coordinator archives its 16 rounds
again. Rows merge as the [monitoring records](monitoring.md) do, and only a changed row gets a new
sequence number, so the exchange ends. Each database has a random ID, so peers read a replaced one from
its start. The price is that backups omit the archive.

The first plan keyed rows by the job's salt. A restore changes the salt, and would have discarded the
history just when it is needed. Rows are keyed by job ID, and only a tombstone deletes them.

`python -m benchmarks.dashboard`, 3 runs each, at the lowest priority on an overloaded 32-core machine:

| | 3,000 attempts, 1 job | 100,000 attempts, 1,000 jobs |
|---|---|---|
| Write one attempt, with its fsync | 2.2 to 4.0 ms | 2.0 to 3.4 ms |
| Read 20 attempts | 0.6 to 0.8 ms | 1.3 to 1.8 ms |
| Bytes per attempt of 32 strata | 1,087 | 1,079 |
| Render the page | 8 to 13 ms, 47 kB | 11 to 22 ms, 48 kB |

## Lost events

An event's key was the job's state and last round ID, so pauses with no round between them merged into
one. The job record now counts its state changes. The coordinator that commits a command always
observes it, so an event that a follower's poll skips still reaches the follower.
