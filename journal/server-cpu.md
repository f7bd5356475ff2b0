# The cost of each connection, request and byte

## Problem

A production round cost 120 to 132 server CPU seconds on one machine, 2.7 to 3.0 times its floor
(production-path.md). This entry is about the cost of each operation, and not about their number.

`perf` on an aggregator with 400 members per round: interpreter 47%, kernel 19%, libc 12%, OpenSSL 11%, compiled
kernels 6%. After the interpreter's loop, the hottest function was `_int_malloc` with 6 to 7%. 85% of that was
in two instructions, which walk glibc's list of free large blocks by size. The heap had 15,000 to 37,000 free
blocks, and every TLS record allocated 16 KiB twice.

A timer in the process gave the main thread's time: handshakes 18%, check-in decisions 16%, reading heads 13%,
writes 9%, uploads 8%, tokens 3%, garbage collection 2 to 3%, the scan for timeouts 2%, etcd's client 1%.

## Method

Whole runs vary by more than most of these gains. So the aggregators of one cluster ran different variants at the
same time, with equal shares of the phones. "Idle" is 12 aggregators on an idle 32-core EPYC: three runs, three
processes per variant, 32 s each. "Busy" is one run with 1,200 members on a saturated machine, one process per
variant, so it shows only a direction. The figure is the process's whole CPU time divided by its requests.

## Changes

| Change | Machine | Before | After |
|---|---|---|---|
| **Records are read and written in place, AES-128 comes first, and invitations wait for a heartbeat** | Idle, ms | 1.32, 1.19, 1.21 | 1.19, 1.07, 1.15 |
| The first two alone | Busy, ms | 1.30 | 1.21 |
| AES-128 with SHA-256 alone | A warm handshake, µs | 407 | 389 |
| The third alone: an aggregator's etcd transactions in 32 s | Idle | 358, 350, 370 | 291, 260, 264 |
| **glibc keeps 20,000 free blocks of each small size** | Busy, ms | 1.32 | 1.19 |
| Its `_int_malloc` samples | Busy | 7.1% | 1.4% |

- **In place.** pyOpenSSL allocates and copies each record, and raises an exception for each wait. tls.md had
  rejected its private bindings. They take one attribute, `Connection._ssl`, and the dependency has an upper bound.
  With it `SSL_MODE_AUTO_RETRY` can be cleared, so a key update takes a turn like any request, and the callback
  that counted them is gone. A head no longer costs a second read that finds nothing.
- **AES-128** was rejected in production-path.md, since 6% of a connection did not justify another order. In a
  flat profile every gain has that size. The system's policy still decides which ciphers are allowed.
- **Invitations.** Each transaction is a Raft write on three members. A stream of replies that name a prefetch now
  shares the heartbeats' transactions, after a burst of 8. Assignments still wait for at most 50 ms.
- **The block cache** can be set only in the environment, so `rookfl aggregator` executes itself again once. It
  cost about 30 MB per process. [It is smaller now](member-cost.md).

## Whole rounds: no gain

`python -m benchmarks.production --small-fleet --no-slow-node --rounds 4`, alternated on an idle 32-core
EPYC. Every run was verified. The later commit also has other changes, such as the phones' backoff in a storm.

| Per round | 7dacacd | 1cc94a1 |
|---|---|---|
| **Server CPU seconds** | 147, 118, 117 | 120, 115, 118 |
| Aggregators | 129, 101, 102 | 106, 101, 104 |
| etcd | 11.5, 10.8, 10.1 | 8.7, 8.5, 8.7 |
| Seconds | 15.7, 12.2, 12.3 | 13.1, 12.8, 12.7 |
| Connections, thousands | 48, 44, 47 | 35, 29, 31 |
| Failed check-ins, thousands | 23, 22, 21 | 12, 9, 11 |
| Floor | 55, 45, 48 | 38, 34, 34 |
| Times the floor | 2.7, 2.6, 2.4 | 3.2, 3.4, 3.5 |
| Peak memory, GB | 10.9, 9.8, 10.0 | 11.1, 10.3, 10.0 |

Wrong guess: the gains above would add up to about 15% of a round. The 8 aggregators use a whole core each in both
commits, so their time is 8 times a round's length. The saving probably became answered check-ins, but these runs
cannot separate that from the backoff. The ratio rose because the floor counts each connection that timed out as a
whole handshake, and there are fewer of those.

One run with `--small-fleet` alone at 3d195a7 took 276 s and was verified. Its six rounds were worse: 139 CPU seconds,
3.8 times the floor, 16.4 s and 134,000 check-ins per round, with 4.5 connections per invitation. The last two cost
107 and 92 s. The check-in period had changed in between; whether that is the cause was not tested. Its
`slow_node_round_ratio` was 0.77, so the rounds before the fault were no steady baseline.

Adding processes does not help: 12 aggregators were still 85% busy, and used 128 to 160 s in the same rounds. Part
of that is work that each does whatever its share: it derives every copy and difference, and packs, hashes and
replicates a whole sum at each commit. That part was not measured alone, and is the next thing to measure.

## Tried and left out

| Option | Result |
|---|---|
| Sleep 2 or 8 ms to gather ready sockets | Idle: 1.12, 1.05, 1.11 and 1.12, 1.09, 1.09 ms. Wrong guess for the second time: 3% is not worth the latency. |
| Keep each connection's record buffers | Busy: no gain in one run and 9% in another, for 50 to 130 MB per process. The block cache removes the same cost. |
| Move the heap to huge pages with `MADV_COLLAPSE` | Busy: 1.27 against 1.32 ms, and 30 to 60 MB more. |
| No session tickets | 45 of a warm handshake's 389 µs. Real clients use them at the same aggregator. |
| No session cache, no automatic certificate chain | 15 and 0 µs, within the noise. |
| Collect garbage every 20 s | At most 2%. Cut uploads leave about 1,000 objects in cycles per round, which may hold buffers. |

## Sessions across aggregators: still not built

OpenSSL's public call is `SSL_CTX_ctrl` with `SSL_CTRL_SET_TLSEXT_TICKET_KEYS`.

- `cryptography` 51 binds neither it, nor the ticket key callback, nor the callbacks of an external session cache.
  Its OpenSSL is linked statically and those symbols are not exported, so `ctypes` cannot reach them.
- It does bind the callback for external PSKs. Their binder has another label than a ticket's, so a phone's ticket
  would fail the check (RFC 8446, section 7.1; not tried).
- The system's OpenSSL exports the call, but `ssl` does not reveal its `SSL_CTX`. That library's handshake also
  costs more than a resumption would save (simulator-cost.md).
- tlslite-ng has ticket keys, but it is pure Python.

The way is a binding in `cryptography`, or a proxy that ends TLS, such as nginx with `ssl_session_ticket_key`.

## Memory

At its peak an aggregator with 400 members had about 900 MB: 250 to 300 of upload arrays, about 40 KB for each
of 4,000 connections (25 of them OpenSSL's), 130 of sums and checkpoints, and 130 of free blocks between those.
Reading in place lowered the peak from 912 to 835 MB in one run, and the block cache takes part of that back.
Nothing else was cheap: a smaller pool spills uploads to disk, and trimmed pages are faulted in again every round.

## The whole fleet, and a floor that overload raised

`python -m benchmarks.production --no-slow-node --rounds 4` with 800,000 phones, alternated on a 32-core EPYC. All runs verified.

| Per round | 7dacacd | 3cf664a |
|---|---|---|
| Server CPU seconds | 131, 112, 136 | 112, 126, 117 |
| Connections per invitation | 22, 20, 23 | 19, 20, 15 |
| Times the floor as then counted | 1.0, 1.3, 1.3 | 1.3, 1.5, 1.6 |

The ranges of CPU time overlap, so there is no gain. The last row seemed to meet the goal of 1.5, but over half of the check-ins failed,
and the floor counted each failed connection as a handshake. It now counts completed ones. One run at 61630f7 then had 117 s against
a floor of 35, or **3.3 times**: only 31,000 of 85,000 connections completed a handshake.

`python -m benchmarks.time_to_target`, alternated likewise, took 248 and 232 s at 7dacacd, and 235, 226 and 245 s at 61630f7: no change.
A third run of 7dacacd timed out at 370 s on a contended host.
