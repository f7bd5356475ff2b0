# Full disks and etcd's space

A node with a full disk reported ready, and the first thing to fail was etcd, which every job needs.

## The reserve

Each blob write checks the free space against `min_free_disk_bytes`, and heartbeats carry what is left.
The leader blocks a job when a majority lacks five model sizes. At first it checked only before opening
a round. With rounds of 0.2 s the heartbeat was too old, the write was refused instead, and the reason
read "fewer than 4 of 4 internal requests succeeded". It now also checks before publishing.

Making a coordinator that is short of disk simply unready fails: all have the same blobs and fill
together, and then none could lead, report the block or run `job prune`. So only its heartbeat and
health check say that it is unready.

A spilled upload reserves its full size against `upload_disk_bytes`. Counting written bytes instead
would let thousands of half-finished uploads fill the quota, with none able to finish.

## The forecast

Prometheus's `predict_linear` on free space knows nothing at `job create`, and in the first 100 versions
it extrapolates sums that will expire, five times too steeply. The forecast counts what the job's
settings retain, with the allocated size of the latest version. Each job's curve is cached at 65 times,
so a status adds arrays instead of searching over all jobs.

## etcd

During NOSPACE, reads succeed and heartbeats fail, so "the last transaction succeeded" was true in 66 of
80 samples. The store now remembers the refusal until a write succeeds.

The first recovery defragmented only if `dbSizeInUse` showed free pages, and did not recover in its
test: that figure stayed at 14.2 of 16.8 MB, evidently because only writes update it. Under the alarm a
member now always defragments. This is safe because no node keeps a revision beyond one read.

Every panic used to count as corruption, which replaces the member's data. 80 seeded damages to the
files of etcd 3.4.16 (random bytes, zeros, truncation, removal) gave these outcomes:

| Output | Count |
|---|---|
| Started | 29 |
| `freepages: failed to get all reachable pages` | 17 |
| `failed to recover v3 backend from snapshot` | 12 |
| `walpb: crc mismatch` | 8 |
| `fatal error: fault` | 6 |
| `failed to open database` | 5 |
| `wal: max entry size limit exceeded` | 3 |

Only such messages count now. Damage with an unknown message needs the operator to empty the directory,
which is the cheaper mistake.
