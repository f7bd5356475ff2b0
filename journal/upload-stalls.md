# The last uploads of a round stalled on idle links

## Problem

In `benchmarks.multi_host` the last 1% of the uploads took up to 66 s. The long tails were one or two
transfers each, and the benchmark's round waits for every upload.

Phones have a fixed number of transfer slots, which collect at the slowest machine. With 2 aggregator
machines, that one had 92% of the sampled transfers. It retransmitted 25% of their download bytes, and
the other machine 3%. The hosts ran BBR, which does not slow down on loss, with 60 KB segments.
`ss -ti` samples show two ways in which a connection then stays slow after the link has recovered:

- **Retransmission backoff.** One upload had `rto:27712 backoff:4`, 53 s after its last ACK. New runs
  showed up to 61 s. The SDK's read timeout of 12 s would end such a wait, but the benchmark sets 300 s.
- **BBR's rate stays fixed.** The 66 s tail was a download. For 110 s it showed `bw:200096bps` and
  `pacing_gain:1`, at the end with a round trip of 4 ms and a window of 32 MB. After 46 segments it
  jumped to 223 Mbit/s. That matches BBR's policer detection, which pins the rate for 48 round trips
  after heavy loss. At 25 KB/s, pacing stretches a round trip to one segment in 2.4 s. No timeout
  fires, because bytes keep arriving.

Wrong guesses: uploads that wait for the pool behind a closed window, a low watermark that only the 60 s
timeout ends, `TCP_CORK`, and a TLS shutdown that holds a slot. Every stalled sender that was traced had
its data in the kernel, and waited for its own retransmission or pacing timer. Random loss of 1% in
namespaces gave no stall either.

## Options

`multi_host` with TLS and a cohort of 1,500: 2 four-core aggregator machines with 2 processes each, and
3 four-core load machines with 6 each. Variants were socket options at both ends, and alternated; the
first two rounds of the first row are one run. One load machine was slow and set the pace, so round times
say little.

| Variant | Round, s | Last 1%, s | Longest backoff without an ACK, s |
|---|---|---|---|
| BBR (before) | 49, 79, 89, 63 | 14.1, 14.7, 20.8, 10.8 | 48, 61, 24 |
| **BBR, timeout capped at 2 s** | 72, unfinished, 49, 65 | 1.2, unfinished, 4.4, 15.3 | 11, 20, 20, 15 |
| CUBIC | 52, 69, 51 | 1.3, 1.2, 0.6 | 5, 18, 16 |
| **CUBIC, capped** (only two runs) | 53, 65 | 1.3, 1.0 | 7, 7 |

The unfinished round was stopped with 899 of 900 updates. It and the two later tails of its row had a
download that BBR paced at 0.2 to 2.2 Mbit/s. The busier aggregator machine retransmitted 25–30% with
BBR, and 12–18% with CUBIC.

On one machine, `scaling --tls --machine-count 2 --process-count 2 --cohort-size 600
--load-process-count 4 --tunnel-megabytes-per-second 100` reproduces the losses and the backoff, but a
tail only sometimes. Two runs at a time shared 10 cores, and CUBIC was set only on the lossy route.

| Variant | Round, s | Last 1% of the upload bytes, s |
|---|---|---|
| BBR | 39.8, 35.5, 38.2, 31.5, 29.9 | 8.5, 0.3, 0.3, 2.4, 0.3 |
| BBR, capped | 32.3, 30.8, 29.4, 31.2 | 0.3, 0.8, 1.3, 0.0 |
| CUBIC | 29.9, 31.1, 30.1, 29.9, 38.3 | 0.3, 0.0, 0.0, 0.0, 9.1 |
| CUBIC, capped | 32.8, 30.0, 32.4, 28.3 | 0.3, 0.3, 0.3, 0.0 |

**The device listener and the SDK cap the timeout** with `TCP_RTO_MAX_MS`, which needs Linux 6.15.
**The congestion control stays a setting of the host**, and a lossy network with a very large MTU needs
CUBIC. A phone's segments are 40 times smaller, BBR may be the operator's choice for radio links, and the
test kernel lets an unprivileged process select only BBR or Reno. `TCP_MAXSEG` of 8,960 halved the
retransmissions in namespaces (7–12% against 13–21%, limited by CPU), and was not tried elsewhere.

## What the cap costs

- The cap alone hung a round. The kernel aborted 26 connections, among them closed ones whose
  responses it was still retransmitting, and their clients kept waiting. `TCP_USER_TIMEOUT` of 120 s now
  sets that limit, except behind a zero window: there 15 unanswered probes end a connection after 29 s.
- A closed socket whose client did not read for 9 s was reset, and lost the rest of its response.
  The server therefore removes the cap before it closes a socket.
- I expected spurious retransmissions to slow a link whose round trip exceeds the cap. Seconds for one
  CUBIC transfer between namespaces, at 1 Mbit/s:

| Link | No cap | **2 s** | 4 s |
|---|---|---|---|
| 2 MiB, a queue of 5 s | 17.5 each time | 17.5 each time | 17.5 each time |
| 128 KiB, with another flow filling that queue | 32, 40, 41 | 35, 38, 39 | 37, 40, 40 |
| 2 MiB, a short queue and an outage of 6 s | 27.7, 28.2, 28.2 | 24.1 each time | 26.5, 26.6, 26.9 |

## Why 8 machines were only 7% faster than 4

From the logs of those runs. The middle half of the updates took 9.3–10.1 s against 14.6–16.7, which is
1.5 times as fast. The last 10% took 8–16 s against 3–10. The 8 machines included the slow one, with 77%
of the mean socket rate, and the 4 did not. Every machine gets an equal share of the phones, so the
slowest limits a round, while the roofline adds all rates. In one round it still sent at its full rate
when the others had fallen to about a third. The 2 machines included it too, which overstates the growth
from 2 to 8. Sharing phones by capacity was not tried.

## A cut TLS upload went unnoticed

A `close_notify` without a FIN stayed below the low watermark, so the shard counted the upload for 30 s
and delayed its last commit. The check that runs every second now lowers the watermark of a socket that
has received nothing for 0.5 s. It asks the kernel, so a slow but steady upload keeps its batches.

| Alternated on 10 cores | Before | After |
|---|---|---|
| `scaling --tls --machine-count 2 --cohort-size 600`, round, s | 16.5, 16.8, 17.0 | 13.1, 13.8, 13.2 |
| `paced --tls --cohort-size 900 --aggregator-count 3 --load-process-count 4`, server CPU s | 83.3, 82.9, 88.3 | 85.9, 84.9, 87.7 |

A phone that vanishes without an alert still counts as a transfer until its timeout.

## One rule for leaving the pool (not kept)

An upload moves to disk if it is silent while another needs memory, or if the pool has no turnover. The
first rule alone costs about 190 MB with slow phones (process-memory.md). Without it, more instant uploads
spill. `capacity --tls --rounds 1 --cohort-size 1500 --aggregator-count 3`, alternated; CPU time was
within the noise:

| Rule | Of 1,050 uploads, started on disk |
|---|---|
| **Both** | 43, 0, 15 |
| Only the lack of turnover | 44, 32, 49 |
| After a spill, move every upload that is older than 1 s | 133, 42, 63 |

## Committing early behind silent uploads (not kept)

A shard could also commit once none of its uploads has delivered a batch for 1 s. That saves 1 to 3 s
of a receipt's wait, but a slow phone needs seconds per batch too, so the tail of a round would send
more checkpoints. Its cost was not measured, and a round that closes commits at once anyway.

## Full-size rounds with CUBIC

`multi_host` with TLS at `69d1870`, in the layout of docs/performance.md, with CUBIC on every machine
and 3 processes per load machine. Each size had one run of three rounds, in the order 8, 4, 2. None
failed, and all were verified. A wrapper logged each added update and each checkpoint transfer. Socket
rates are means of three plain-TCP `measure-sockets` runs just before the rounds.

| Aggregator machines | 2 | 4 | 8 |
|---|---|---|---|
| Round, s | 92.3, 79.5, 70.8 | 44.4, 48.2, 43.3 | 41.6, 36.4, 34.1 |
| GB/s, median | 1.04 | 1.87 | 2.28 |
| Socket rates in the same machine order, GB/s | 0.74, 0.72 | 0.88, 0.63, 0.64, 0.80 | 0.84, 0.49, 0.62, 0.80, 0.78, 0.44, 0.81, 0.72 |
| Share of their sum (the roofline) | 72% of 1.46 | 63% of 2.96 | 42% of 5.49 |
| Share of machine count × lowest rate | 73% of 1.44 | 74% of 2.53 | 65% of 3.52 |
| Middle half of the uploads, s | 29.8, 34.8, 28.4 | 17.7, 17.6, 17.6 | 14.0, 11.3, 13.6 |
| Last 10%, s | 32.2, 13.7, 13.7 | 8.2, 11.7, 7.8 | 7.9, 9.1, 6.0 |
| Last 1%, s | 4.8, 2.9, 2.8 | 1.6, 4.9, 2.7 | 2.6, 4.5, 1.7 |
| Seal to publication, s | 1.2, 1.1, 0.9 | 1.7, 1.5, 1.5 | 2.0, 2.2, 1.7 |
| Checkpoint bytes over upload bytes | 14%, 12%, 11% | 12%, 12%, 12% | 22%, 18%, 18% |

**Both goals are missed.** From 2 to 8 machines throughput grows 2.2 times, which is 55% of linear, and
from 2 to 4 it is 90%. The earlier 80% had a 2-machine run with stalls as its base, and other machines,
so this is no alternated comparison.

- **No round stalled.** Within the last 1%, the longest interval between two uploads was 0.95 s.
  Aggregator machines retransmitted at most 0.2% of their segments, and were 23–52% busy.
- **With 8 machines the slowest one lags.** Late in each round it still moved 0.4–0.5 GB/s when the
  others had fallen to about 0.2. Equal shares of the phones allow at most 64% of that roofline.
- **With 2 and 4, the end of a round waits for the slowest load machines**, whose shares are equal too.
  During the middle half, the links carried 90–110% and 86–88% of the roofline, checkpoints included.
  In the 92 s round, five load machines had received 98% of their bytes after 51–62 s, and the sixth
  after 86 s.
- The sets of 2 and 4 were chosen for mean rates of 0.66 and 0.69 GB/s in the 8-machine measurement,
  against 0.69 for all. Neither has the slowest machine, which lowers the growth to 8. The rates also
  vary: one machine's rose from 0.49 to 0.72 between the runs.
- The busiest coordinator machine used 63–68% of its 2 cores with 8 machines, and 27–29% with 4, where
  etcd was its busiest process in one sample. Whether that delays a round was not measured.
