# The device listener polls on a timer

## Problem

The same handshake cost a server 1.59 ms at 400 a second, and 0.79 ms in bursts of 100. A process that wakes up for one event
pays for a context switch, and then runs with cold caches. server-cpu.md had tried a sleep of 2 or 8 ms and gained 3%, but its
aggregators were saturated, so their batches were already large. With held responses and slots they are idle about half of the time.

## Options

Three servers ran at once on a busy machine, each with its own client process. Each got 100 phones a second, which is an aggregator's
share of a full-size round. A phone made one TLS handshake and five small requests. The figure is the server's CPU ms per phone.

| Option | Runs | Verdict |
|---|---|---|
| A wake-up per event | 2.72, 2.65, 2.81 | |
| Poll the device sockets every 5 ms | 2.42, 2.42, 2.50 | |
| **Every 10 ms** | 2.11, 2.03, 2.15 | Kept: 23% less |
| Every 20 ms | Not run | A download gets 256 KiB per poll, which would be 100 Mbit/s, below the fastest phones. |
| Put the whole loop to sleep for 5 or 10 ms | 1.59, 1.57 against 1.83, one run at another load | Each hop of a commit or a peer's request would wait too. |

The scheduler changes to the timer when two events come within the interval and it has at least 128 sockets. It serves until both
queues are empty, and only then pauses, so a saturated server never waits. Four empty polls in a row return it to wake-ups; with one, a lightly loaded selector had 6% of its samples in that change. A few clients
that send one request after another, such as a test or a proxy's first connections, therefore see no delay.

The cost is 5 ms on average for each step of a request, beside a phone's round trip of 80 ms. `Server-Timing` includes it.

### Selectors

No round waits for a first contact, so a selector without a transfer polls every 50 ms, from 16 sockets on. Four selectors of one cluster each answered 200 new phones a second
for 40 s on a busy machine, in one run:

| Selector | CPU-seconds |
|---|---|
| As an aggregator | 11.3 |
| All handshakes on the loop | 11.4 |
| **That, and a poll every 50 ms** | 9.0 |
| Every 100 ms | 8.8 |

The handshakes stay on the loop because a batch would otherwise exceed its share, and go to the threads. A selector therefore uses one core.

## What else a first contact costs

`perf` on two aggregators that answered 350 first contacts a second each: interpreter 39%, OpenSSL 30%, kernel 17%, libc 9%. No
function but the interpreter's loop has over 2.3%. The check-in itself is an eighth.

| Option | Gain | Verdict |
|---|---|---|
| **No session tickets at selectors** | 41 of a warm handshake's 306 µs, and a packet | Kept. A phone's next connection goes to an aggregator. `SSL_OP_NO_TICKET` needs the session cache off, or OpenSSL sends stateful tickets. |
| **`SSL_MODE_NO_AUTO_CHAIN`** | 11 µs | Kept. The chain comes from the file. |
| Read the ClientHello in the accepting turn | About 2%, by counting turns | Not built. A burst of accepts would bypass the scheduler's fairness. |
| No `close_notify` after the client's | 2.5% of the samples | Not built. RFC 9112, section 9.8, requires the attempt. |
| Cache a verified token per connection | 2% of an aggregator | Not built. A member now makes few requests, and a retired key must end at once. |

Long bodies are near their floor. By the samples of a busy machine, a download costs 0.75 ms per MB and an upload 1.3, against 0.4 to
0.5 on idle blocking sockets. The rest needs kernel TLS, which the test kernel lacks.

## A selector under overload

A selector refused connections only once 2,048 waited for a handshake. One that lacks CPU time accepts too slowly for that, so the kernel
dropped the excess, and its phones retried after seconds instead of minutes. It now also refuses whatever exceeds 256 in its accept queue.
With 1,400 first contacts a second on a shared core, 30 a second timed out instead of 704, and 755 were answered instead of 635.

`benchmarks.first_contacts --selector-count 8 --seconds 15` at c546ce27, one run each on an idle 32-core machine, with 9 cores for the cluster:

| Offered per second | Answered | Refused | Timed out | CPU ms per answer | Valid |
|---|---|---|---|---|---|
| 12,000 | 6,956 | 5,029 | 15 | 1.21 | Yes |
| 33,000 | 10,298 | 7,782 | 14,920 | 1.25 | No: the load was saturated, so it sent for longer than the 15 s by which the counts are divided |

Descriptors limited those refusals: each was held for 2.5 to 3.5 s, in a tenth of the limit of 20,000, which allows 650 a second per selector.
Refused and served connections now share nine tenths, and a refusal lasts exactly 2.5 s, which allows about 7,000. On a quiet 32-core Xeon, 12 s and one run each:

| Selectors | Offered per second | Answered | Refused | Timed out | CPU ms per answer, with the refusals | Valid |
|---|---|---|---|---|---|---|
| 4 | 16,490 | 3,294 | 13,196 | 0 | 1.10 | Yes |
| 6 | 14,154 of 33,000 | 4,271 | 9,884 | 0 | 1.10 | No: the load was saturated |
| 8 | 13,809 of 33,000 | 6,007 | 7,802 | 0 | 1.10 | No |

**33,000 a second were not shown,** because one machine cannot offer them. Selectors share nothing, so 8 should suffice at the measured 4,120 each.

A longer backoff after a handshake's timeout was not built. An overloaded selector now closes instead, which already starts the backoff at 120 s.
A timeout then means an outage, after which all of a small fleet's new phones would sleep for up to two minutes.
