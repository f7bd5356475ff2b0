# Request cost: one timer, no cycles, collections by time

## Problem

`capacity --parameter-count 12800` cost 1.4 ms of server CPU per phone, half of the socket floor of a
full-size round. Aggregators had three quarters of it and etcd a fifth. A phone caused about 1,300
function calls and five timers, and no line had 4% of the samples.

## Decisions

Each pair was alternated three times on a busy machine. The first two rows are loops in one process,
with warm caches. The others are the collector's own time, from `gc.callbacks`.

| Change | µs | Before | After |
|---|---|---|---|
| `SharedTimeout` instead of `asyncio.timeout` in a generator | Per hold | 6.3, 6.5, 6.6 | 0.5, 0.5, 0.6 |
| A body that arrived with its head is read without the stream; a reply's first lines are cached | Per rejection, without sockets | 24.7, 25.2, 25.7 | 19.8, 20.3, 27.5 |
| A closed connection leaves no reference cycle | Per phone | 100, 106, 107 | 71, 71, 75 |
| Young objects are collected every 5 s, and all of them every minute | Per phone | 71, 71, 75 | 5, 11, 13 |

Every hold has the same length, so deadlines expire in their order of insertion and one timer serves
all. Every connection ends with a cancellation, whose traceback referred to its task. The longest
collection fell from 73–112 ms to 16–32 ms. A higher threshold alone was rejected without building:
it is then rarely reached, and a cycle could keep a checkpoint for hours.

All four together, with `--aggregator-count 3 --cohort-size 2250 --load-process-count 4 --rounds 5`
on 8 busy cores: 3.35, 3.97 and 4.08 server CPU seconds before, and 2.98, 3.37 and 3.62 after. That
gain of 12% is smaller than the noise. Runs without the last change took 3.12–3.27, and without the
last two 2.23–3.70. Single runs with 6,000 phones took 8.3 with all four and 7.1 without the last.
**The cost is still 1.2–1.4 ms per phone.**

## What failed, and what is left

- Wrong guess: waking up for each request is the cost. Sleeping 2 ms to gather a batch left the CPU
  time of 7,500 check-ins a second at 1.58 cores, and raised the median latency from 0.6 to 4.1 ms.
- Not built, since each would save about 2% of an aggregator's time or less: a cache of verified
  tokens, a synchronous path around `async_lru`, `cryptography`'s HMAC (1.1 against 2.0 µs), and a
  copied BLAKE2 state (0.7 against 0.9 µs).
- Two thirds of an aggregator's samples are in the interpreter, over about 1,000 calls per phone. A
  rejection takes 20 µs in a loop, and about 200 µs of all servers' time in `checkin`.

## Operator commands

`rookfl job list` on 8 busy cores, nine alternated runs each:

| | Median, s | Range, s |
|---|---|---|
| Before | 0.86 | 0.77–1.01 |
| No garbage collection during the imports or, for their objects, at exit | 0.62 | 0.56–0.95 |
| Also no import of NumPy | 0.63 | 0.44–0.87 |

The second step shows only in the faster runs. `create`, `update` and `fetch` still need NumPy. Most
of the rest is the import of aiohttp and Typer.
