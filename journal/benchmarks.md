# Benchmarks: what they compare against, and what they found

docs/performance.md has the figures.

## The floor

A floor that is too high flatters the product, so each run tries two channels per direction and
keeps the cheaper. On a quiet machine `sendfile` and a 512 KiB `SO_RCVLOWAT` won for 8 MiB, although
`sendfile` lost in the event-loop experiment of data-path.md. With TLS, batching through a
`MemoryBIO` won three of four times. The floor came out at 13 to 21 CPU-seconds, not the expected 25.

## Flower's cohort

One cohort size cannot be fair to both: Flower slows down and grows with its cohort, and rookfl has
a fixed cost per round. The benchmark reports each at its best, and both at Flower's 64, where
rookfl loses.

## Findings

| Finding | Evidence | After the fix |
|---|---|---|
| Instant uploads spilled to disk | 126 CPU-seconds, no better than the baseline | 88 to 92; a run before the fix also gave 93 |
| Slow uploads cost a thread switch per 128 KiB | 424 CPU-seconds per paced round | 245 |
| Eager phones were selected more often | Fast 7,692, eager 7,953, slow 7,455; p = 0.0003 | p = 0.58 |

The first fairness run, with half as many selections, gave p = 0.048 and passed. A bias of 3% needs
about 20,000 selections to show.

## Wrong guesses

- I took every loopback byte that was not a model or an update as checkpoint traffic, got 68% of
  the upload bytes, and blamed the early commit. A count inside the aggregators gave 69 checkpoints,
  about 4%. The kernel's counters then showed 422,000 retransmitted segments in such a round. The
  field is now named `overhead_traffic_share`; counting bytes on the peer ports would be better.
- Four aggregators looked like the better default with instant phones (70 CPU-seconds and 3.2 GB).
  With slow phones they saturated and accepted 226 of 3,600 uploads, so the default stays at eight.

## Later corrections

- `checkpoint_traffic_share` has replaced that field. It counts the shards' sequence numbers, and
  gave 2–4% with slow phones.
- Four aggregators now accept all 3,600 slow uploads, in 2.9 GB (data-path.md has the cheaper spill).
  Eight stay the default, because four were not run with one of them killed.
- The first comparison of the new spill was lost: a timeout of 85 s ended five of six runs during the
  reference check, whose threads contended for the GIL. It now runs in forked processes.
- Open: `capacity --tls` took 277 and 280 CPU seconds, against 207 and 251 before the TLS stream and
  the download path were rewritten. The runs were not alternated, and no profile was taken.

## What limits scaling on separate machines

From 2 to 8 machines, `multi_host` scaled at 51% of linear, with half of the cores idle. While
transfers ran, the links carried 65–85% of the roofline. Checkpoints were a third of the upload
bytes there: their rate is per shard and second, and slow links stretch a round. The rest was time
without transfers: 3–16 s from seal to publication, growing with the 16 MiB that the leader fetches
per shard, and with 8 machines a tail of 10–25 s for the last uploads, whose cause was not found.
Fewer shards per machine, or adding the sums in a tree, are the next things to try.

## The accuracy benchmark's threads

On 32 cores it reached a load of 440 and printed nothing. `threadpool_limits` was the workers'
initializer, but a spawned worker does not import a package's `__main__`, so NumPy was not loaded yet
and there was nothing to limit. With an environment variable it took under 10 minutes on 28 cores.

The TLS regression above is explained in tls.md, and publication.md continues the work on scaling.
