# Process memory: return what a round no longer needs

## Problem

`benchmarks.paced` peaked at 4.5 GB against a goal of 4, while the leader published. One run, in MB:

| | Idle | Peak |
|---|---|---|
| Mapped files, counted once per process | 1,226 | 1,117 |
| 8 aggregators | 744 | 2,489 |
| 3 coordinators | 344 | 670 |
| etcd, and memory files | 71 | 195 |

`mallinfo2` showed about 100 MB of upload buffers per aggregator after the last upload, and up to
80 MB of freed blocks in a node's heaps.

## Decisions

Resident sets at the peak of `paced --cohort-size 1200 --deadline-seconds 20 --load-process-count 3
--aggregator-count 8` on 8 busy cores, in MB. Each change was removed by itself, alternately.

| Change | Without | With |
|---|---|---|
| Half of the free upload buffers are released every second | 3,792, 3,803, 3,832 | 3,494, 3,494, 3,523 |
| `mallopt` fixes the mmap threshold at 4 MiB | 3,558, 3,607, 3,615 | The same runs |
| No reference cycles, and collections by time (request-cost.md) | 3,471, 3,487, 3,502 | The same runs |
| Slow uploads leave a pool that has had no turnover for 3 s (added last) | 3,461, 3,472, 3,509 | 3,259, 3,310 |

A third run of the last row was lost to another program's 2 GB of memory files, which the benchmark
counts. Full-size runs peaked at 3.80 and 3.96 GB before that change, and at 3.59–3.65 GB with it.

Wrong guess: the cycles would matter here. They did keep a finished round's sum, but only after the
peak of a benchmark with one round.

Models, cohorts and manifests of earlier rounds are evicted when a round ends. After `capacity
--aggregator-count 3 --cohort-size 10 --rounds 10`, the peak fell from 1.98–2.07 to 1.81–1.89 GB.

An aggregator's heap also [fragmented with every version](bugs/aggregator-grows-with-every-version.md). It now fills glibc's block cache at its start, and keeps Python's objects in their own pools.

## Rejected

| Option | Why |
|---|---|
| One malloc arena | Saved 125 MB where the fixed threshold saved 380, in single runs before any other change. |
| Fewer imports | A node has 82 MB of private memory at start-up, and Numba is 42 of it. The CLI and the certificate parser are 15 together. |
| Dropping LLVM's pages with `madvise` | The benchmark would count up to 750 MB less, but the processes share one 68 MB copy, so almost nothing is freed. |
