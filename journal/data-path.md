# Data path: our own HTTP server on non-blocking sockets

## Problem

At the baseline a full-size round cost 116 server CPU seconds, against a bare-socket floor of under
30. aiohttp creates a bytes object per read, which we then copied into the upload buffer.
docs/performance.md has the current figures.

## Socket calls

`python -m experiments.socket_paths`; server CPU ms per 8 MiB, 16 connections, three runs on a busy
machine.

| Path | `TCP_NOTSENT_LOWAT` 256 KiB | 1 MiB | none |
|---|---|---|---|
| Download, `write` | 1.6–1.9 | 1.8–2.8 | 1.6–2.3 |
| Download, `sendfile` from a memory file | 3.0–3.4 | 2.6–2.9 | 2.2–2.7 |
| Upload, `recv_into` | 2.0–2.4 | | |
| Upload, with `SO_RCVLOWAT` 512 KiB | 1.5–2.0 | | |

Wrong guess: `sendfile` would win. On loopback it lost at every setting. The limit on unsent bytes is
free, and without it the kernel holds megabytes for each slow download. `SO_RCVLOWAT` is set to only
64 KiB: the gain is on slow links, which otherwise wake the server for each packet, and a larger
value would make a very slow phone look idle.

## Attempt 1: uvloop's `BufferedProtocol` (commit cea684c)

httptools parses the head, and the body goes from the kernel straight into the pooled buffer. It cut
a round from 108–130 to 72–83 CPU seconds, both on the busy machine and not alternated. It did not
address two faults of the event loop's transports, both seen with the baseline's server:

- **Collapse.** The loop serves every ready socket before anything else. With 750 TLS transfers per
  aggregator on separate machines, an iteration took over 2 s, every aggregator missed its
  heartbeats, and throughput fell to 10 updates per second. libuv also accepts only one connection
  per iteration, so the accept queue overflowed.
- **Memory.** Each TLS connection held 285 KiB, idle or not: the loop allocates a 256 KiB read
  buffer per connection.

## Attempt 2: a nested epoll instance (kept)

Device sockets are registered in our own level-triggered epoll instance, which the loop sees as one
descriptor. Each iteration takes at most 16 events from it, and a connection yields after about 1 ms
of work. The kernel keeps the ready list in round-robin order, so this is a fair scheduler with no
queue of ours, and etcd and peer traffic wait for at most 16 turns. TLS uses `SSLSocket` on the same
code path, with no buffer per connection. It is not cheaper in CPU than attempt 1 within the noise of
the busy machine (80–83 CPU seconds). On separate machines the false deaths stopped.

Rejected without building: heartbeats on their own thread. They would keep a node alive whose
commits and receipts are still seconds late, and would hide a hung loop.

## What was left after attempt 2

Per 8 MiB in a saturated full-size round: send 4 ms, receive 2.6 ms, norm and add 3.7 ms. The add
takes 1.1 ms with warm caches, so it is bound by memory traffic: 32 MB for the sum and 8 MB for the
update. A checksum with a table of coefficients was no faster (0.9–2.1 ms before, 1.3–1.8 ms after).
Adding several updates in one pass over the sum is the next thing to try. About half of an
aggregator's CPU time is outside these three calls: request handling in Python (token checks are
about 8%), checkpoint copies and etcd polls. etcd itself took 8–9 CPU seconds of a 20 s round.

Waiting for readiness after a short `send` or `recv`, instead of trying again, removed 40% of the
socket calls and changed nothing measurable (96 against 95 CPU seconds), so it was dropped.

## Spilling with instant phones

On a quiet machine attempt 2 took 126 CPU seconds, no better than the baseline. The quiet machine
drives the servers harder: 128 transfers fell unevenly on 8 pools of 32 buffers, an aggregator that
spilled became slower, and so it collected most of the transfers. A fifth of its samples were in
spill threads. An upload now waits for a buffer, through TCP backpressure, as long as one was
taken or released in the last 0.25 s. Slow phones hold buffers for many seconds, so they still spill at once.
With the queue, the default pool was halved to 128 MiB.

## A cheaper spill, because one death cost an attempt

`paced --kill aggregator` lost its round. The dead node's 525 uploads start again at one survivor,
whose event loop was already busy with its own 525. Every 128 KiB of a spilled upload cost two
wake-ups, a block of its own, and a round trip through the loop's executor.

| Option | Verdict |
|---|---|
| **Read whatever has arrived, in batches of up to 256 KiB, into one shared block; encrypt it there; submit the write without waiting for it** | Kept. The kernel's receive buffer replaces the block per upload. |
| **AES-GCM instead of AES-CTR** | Kept. 0.76 against 1.41 ms per 8 MiB on a processor with VAES, and it detects a corrupt file. Wrong guess: CTR is less work, but OpenSSL has no VAES code for it. |
| `O_DIRECT` | 0.8–1.2 GB/s here, against 3.2 through the page cache, and no less CPU. The round needs about 1 GB/s each way. |
| One log for all uploads | Not built. It saves thread switches, but a silent upload pins its segments. |
| Finish the nearly complete uploads first | Not built. A quorum is 83% of the finishers, so it rescues only an overload below about 20%, and it starves slow phones, which is the dropout bias again. |
| Split a dead shard over all survivors | Not built. Each part needs its own 16 MiB sum and checkpoints. It is the next step if a survivor cannot carry two shards. |

Release e2a6589 against 0743884, alternated on a quiet machine. The second also has the other changes
of this entry, the batched add and a pool of 64 MiB; the spill's share was not timed alone.

| `paced --kill aggregator` | Accepted of 3,600 | Server CPU seconds | Peak memory, GB |
|---|---|---|---|
| Before | 2,884, 2,900, 2,923: abandoned | 246, 256, 373 | 5.0–5.1 |
| After | 3,600 each time | 194, 202, 203 | 4.3 |

The CPU time fell less than the loop's load. In a profile afterward, 22–34% of the aggregators' time
was the first touch of page-cache memory, which a virtual machine pays for with a fault in the host,
and 13% was thread switches. Four disk threads take the former off the loop.

What failed: freeing a buffer when its last view dies. The traceback of a cut upload holds a view
until a garbage collection, and aggregators grew from 400 to 900 MB. Only a complete body is lent now.

## `sendfile` after all

The experiment above and `experiments.stream_cost` both say that `sendfile` loses (6.8–7.6 against
4.5–5.8 ms per download). In the real benchmark it wins, probably because there the model is not in
a cache and every copied page is zeroed first. `capacity --cohort-size 2000 --aggregator-count 4`,
alternated on a quiet machine:

| Download | Server CPU seconds | Round, s |
|---|---|---|
| `send` | 28.4, 31.4, 31.5 | 9.3–10.0 |
| `send`, 4 MB unsent | 29.1, 30.4, 30.8 | 9.3–10.2 |
| **`sendfile` from a memory file** | 25.8, 26.0, 26.5 | 7.7–8.2 |
| `sendfile`, 4 MB unsent | 24.1, 24.3, 25.6 | 7.0–7.4 |

The last row is not used: 6,000 slow downloads would be charged 24 GB of socket memory. Raising the
limit only for a client that has proved fast would gain its 5%, for proxies but not for phones.

## Vanished phones held the pool

With TLS, 1,092 of 1,400 instant uploads spilled. I guessed that the pool looked slow because
uploads that start together end together, or that queued uploads got too few turns:

| Attempt | Spilled |
|---|---|
| Count received bytes as turnover | 1,092 |
| Also wait 1 s for turnover, not 0.25 s | 1,058 |
| Turns of 4 MiB for uploads; with both | 1,067; 1,094 |

A log of the reads then showed that complete uploads took 0.01 to 0.7 s, so others held the buffers.
They are most likely the cut ones: a TLS client sends `close_notify` and waits, and those few bytes
stay below the socket's low watermark. A phone that vanishes sends nothing at all, with the same
effect: seven of them hold the whole pool for two minutes. A silent body now moves to disk when
another upload needs its memory, which cut a TLS round from 224–252 to 165–196 CPU seconds (tls.md).

A timeout around each read would have been simpler, but repeating the read restarts the connection's
idle timeout. A move does not count as turnover, or slow phones would keep each other in the queue.

## Cheaper downloads

`perf` put 8% of a round in the page lookups and references of `sendfile`. Kernel CPU seconds of 4
aggregators for 2,000 phones, alternated on a busy machine:

| Variant | Runs | Verdict |
|---|---|---|
| Before | 12.6, 13.0, 13.0 | |
| The model in an ext4 file, which has large folios | 9.4, 11.4, 11.7 | A full or slow disk would then stall downloads. `MADV_COLLAPSE` gives a memory file huge pages instead. |
| 4 MiB unsent | 8.8, 9.6, 10.5 | Kept for clients that take the first MiB within 0.2 s |
| Upload batches of 1 MiB | 11.0, 12.3, 12.7 | Too little, and a cut upload would lose more |

`capacity --rounds 1`, alternated on an idle machine, server CPU seconds:

| Commit | Change | Runs |
|---|---|---|
| 9f559bb | Before | 54.4, 58.6, 64.9 |
| c160a25 | Huge pages | 51.7, 54.5, 56.6 |
| 7b24062 | A longer queue for fast clients | 49.6, 50.5, 51.4 |

The first step's ranges overlap. Part of the second is probably work that moves to the loopback
client, whose acknowledgments send the queued data; the floor has always had that advantage. Neither
helps TLS. The floor got huge pages and pyOpenSSL too, so it fell along with the server.

## The norm during the receive

Wrong guess: the bytes would still be in a cache. In a running round, summing squares after each
read took 1.02–1.12 ms per update, and the separate pass 1.02–1.10. Four interleaved streams, which
would change the order of additions, gained only 0.04–0.3 ms. Neither was kept.

## Large models

A 32 MiB model cost 1.5 times as much per byte, and an 80 MiB one 3.3 times. I had blamed checkpoints.
Two limits were sized for 8 MiB: the pool held one such upload or none, and the add's queue one.
`capacity --rounds 1` with the default's bytes, alternated on an idle EPYC of family 25:

| Change | 32 MiB: server CPU s | GB | 80 MiB: server CPU s | GB |
|---|---|---|---|---|
| Before | 71, 75, 106 | 5.7–6.2 | 156, 170, 200 | 10.5–10.9 |
| The default pool holds four uploads | 61, 63, 65 | 6.1–6.6 | 84, 90, 96 | 11.8–11.9 |
| The queue holds 128 MiB too | 51, 52, 53 | 6.8–6.9 | | |

A pool for checkpoint buffers was not built then (see the next section). Their page faults are 3–7% of a round's samples, but a
shard has few checkpoints to share them, and slow rounds have no memory to spare.

## What else a fast round pays for

On a machine that returns freed pages to its host, `perf` put 15% of a `peers` round in page faults
and 14% in etcd. I had rejected a pool for checkpoints above, at 3–7%. Each variant ran by itself on
rookfl's half of `peers`, alternated on an idle EPYC of family 25:

| Variant | Server CPU seconds | etcd's part | Verdict |
|---|---|---|---|
| Before | 35.2, 34.8, 32.4 | 3.5, 3.2, 3.0 | |
| One pool of arrays for uploads and checkpoints | 35.7, 30.0, 29.3 | | Kept. It costs 30 MB per aggregator. |
| etcd writes its database every second, and its Raft heartbeat is halved | 34.0, 32.4, 32.0 | 2.7, 2.5, 2.5 | Both rejected. The second takes slack from elections; see below for the first. |
| All nodes poll at the same instants, so that etcd commits them together | 36.7, 32.5, 32.7 | 3.6, 3.0, 2.9 | No gain |
| The add takes eight float32 updates, not four | 32.9, 32.3, 30.7 | | Rejected: with the pool, `paced` peaked at 3.94, 3.95 and 4.14 GB. |
| Upload batches of 2 MiB | 33.3, 32.0, 31.3 | | See below |
| All of them | 30.0, 28.6, 29.7 | 2.6, 2.4, 2.4 | |

A second series started from the pool, the database interval and the add of eight:

| Variant | Server CPU seconds | Phones' user CPU seconds | Verdict |
|---|---|---|---|
| Before | 33.9, 31.3, 32.8 | 60, 57, 59 | |
| No commit at 128 waiting reports | 34.8, 29.8, 33.7 | | No gain |
| Batches of 2 MiB once a client has proved fast | 32.2, 29.9, 30.9 | | Kept without TLS |
| The SDK starts one timeout per buffer, not per 128 KiB | 35.4, 29.6, 30.3 | 52, 46, 49 | Kept |

Only the SDK's gain and the sum of the first series are outside the noise. Wrong guess: etcd's time
goes to its JSON gateway, so that gRPC would help. The gateway's handler is an eighth of it; most is
thread wake-ups and fsyncs, for about 40 transactions a second.

The review found two costs that I had missed. With the longer database interval, a salvage from one
member lost the last acknowledged write in 4 of 5 trials, against none, so the flag never landed. And a
cut upload lost up to 1.8 MiB that the kernel held. A plain connection now reads that remainder, and TLS
keeps its short batches.

What landed, against 6347936, alternated on a noisier host. Server CPU seconds:

| Benchmark | Before | After |
|---|---|---|
| `capacity --rounds 1` | 54.7, 57.2, 51.8 | 54.6, 52.3, 48.5 |
| The same bytes in a 32 MiB model | 71.7, 49.5, 55.5 | 47.3, 48.8, 46.2 |
| In an 80 MiB model | 124, 86, 80 | 70, 80, 72 |
| `peers`, ms per update | 10.7, 9.9, 9.8 | 10.4, 9.9, 9.5 |

At 8 MiB the gain is within the noise, and `paced` rose from 3.5–3.6 to 3.7–3.9 GB. The pool stays for
the large models, where it costs a tenth more memory.

## etcd's log in a long run

etcd keeps five log segments, so `endurance` ended with 1,060 MB of other disk, still rising. With
`--max-wals=2` it stayed at 675–715 MB from round 1,200 (one run each). Segments that the last snapshot
needs are kept regardless, and a member with a corrupt snapshot rejoins from the others.
