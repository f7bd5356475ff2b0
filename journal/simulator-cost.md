# The simulator's CPU time per phone

## Problem

`benchmarks.time_to_target` needs 6,000 invited phones every 7 s beside the servers on 32 cores. A member
cost about 74 ms on a crowded machine, which inflates CPU time by up to two times, so a round needed 440 s.
In a profile, 53% was `do_handshake`, and most of the rest was aiohttp's session, connector and TLS
buffers for each phone. Training took 3% in a later profile.

## The handshake

`python -m experiments.handshake_cost`, CPU microseconds on an idle EPYC, one run:

| Client library and group | Client | Server | Resumed: client | Server |
|---|---|---|---|---|
| `ssl` (OpenSSL 3.0), P-384, which the test machines prefer | 4,989 | 1,503 | 4,191 | 1,367 |
| `ssl`, X25519 | 1,111 | 485 | 436 | 353 |
| **pyOpenSSL (OpenSSL 4.1), its default here: X25519MLKEM768** | 831 | 383 | 744 | 410 |
| pyOpenSSL, X25519 | 584 | 368 | 404 | 398 |

The simulator sets no group, and so keeps the machine's policy. X25519 would save another 0.25 ms.
**The server's handshake is now four times cheaper than with the phones of 0.3.0 on the same machines.**
That is a change of the workload and not a gain of the server.

## Options

| Option | Verdict |
|---|---|
| Share connections | It hides the servers' main cost. |
| Set X25519 and keep aiohttp | Not built. It leaves the other 47%. |
| Replace the SDK's transport | Not built. Devices need proxies and a well-kept parser more than speed. |
| **A transport for simulated phones only: a socket, pyOpenSSL and httptools** | Kept. One test file checks both transports. With a proxy, phones use the SDK's. |

Collections by time, wake-ups in batches of 20 ms and one timer less per connection were not timed alone.

One default run on an idle 32-core machine, at ade0645: the 16 processes used 14.2 cores, or **18 ms per
member**, with rounds of 7.65 s and 40.6% dropout. That includes the 4,300 new connections a second of
the first 300 s. With 100,000 available phones, whose ramp-up had ended, they used 11.1 cores.

There is little slack. The aggregators were saturated, and a tenth of the check-ins failed. On a host that
took away 46% of the machine's time, the same benchmark published two versions in 110 s.

## Measuring a link through a busy server or process

Speed tests had read six times too slow. Two delays were inside the measurement, and the kernel knows
both: `TCP_INFO` has the time since a socket's last bytes arrived.

- **The server's.** It replies with that time in `Server-Timing`, and the three clients subtract it. A
  download's head now waits for the same turn as its body, since a device times the body from the head.
- **The simulator's.** A phone's clock falls behind by the time for which a reply lay unread. Before, it
  omitted the event loop's CPU time, which missed waits for a core or for the interpreter lock, and
  would have subtracted a server's delay twice.

Timing the body on the server was rejected without building: a late first read would overstate the speed.
A body that exceeds the initial receive window still waits for the server, so the repeated test stays.
The errors' distribution was not measured again. With saturated aggregators, rounds stayed open for 5.7
to 8.0 s.

## The attempt to cost less than the servers

With held responses and slots the servers were to cost 36 CPU seconds per round, and the simulator cost more than the aggregators of
d4def0b. The measurements below are of `benchmarks.production` with 600 invited on four cores of a machine at a load of 60 to 100.
That inflates CPU time, so the simulator is compared with the aggregators of the same run.

A simulator in Go or Rust was rejected without building. It would be a fourth client of a protocol that was changing, and the SDK
would lose its only test at full size.

| Change | Its share of the samples before | Afterwards |
|---|---|---|
| **The synthetic bodies' cache ignores the order of tensors.** A decoded model's order varies, so most rounds built and kept another 12 MB. | 21% | Not among the first 45 functions |
| **No reference cycles,** and a collection each minute. Every phone's pool, link and round had been freed only by the collector. | 5 to 9% | No garbage in a run |
| **A file is hashed once per process.** Each phone's bytes are still compared with the verified ones. | 3 to 4% | None |
| **One edge-triggered epoll,** one timer per connection, records read in place, sleeps in ticks of 4 ms, glibc's block cache, and no weak references to generators | Together, in CPU ms for a handshake and five requests: 4.48, 4.23, 4.21 | 3.95, 3.87, 3.91 |

The first and the last row, less the generators, took the simulator from 1.04 to 1.07 times the aggregators' time to 0.77 to 0.80.

| Left out | Gain | Why |
|---|---|---|
| Sleep the whole loop for 15 ms | 10%: 3.14, 3.02 against 3.48, 3.40 | A phone's clock cannot omit the delay of a handshake or of an assignment, so every round would be longer. [A busy process now does this](member-cost.md). |
| Add a response's half round trip to the next sleep | 4%: 3.28, 3.34 | The SDK times its budget on the monotonic clock, and would plan less work. |
| Trust a certificate that was verified before | About 3%, by calculation | A phone would no longer do what a real one does. |
| Offer no P-384 key share | Up to 0.3 of a handshake's 0.8 ms | The test machines' OpenSSL policy adds it, and the simulator keeps that policy. Their nginx costs a phone still more. |

A quarter of what remains is the handshake, an eighth is records, and the rest is flat. **A phone's exchange still costs about twice what it
costs the HTTP server,** because it wakes three times per request and verifies two signatures per handshake.

### At full size: not met

One run of `production --no-slow-node --rounds 5 --scenario ramp_up_seconds=130` at c546ce27 had stored slots, 4 selectors, an idle 32-core
machine and the sampler of `experiments.cpu_profile`. It was invalid, since the 16 processes were saturated. The steered period had also stayed too short during the arrival.

| Per round | Connections | Servers, CPU s | Simulator |
|---|---|---|---|
| During the arrival | 100,000 | 186 | 249 |
| The mean of five afterwards | 27,000 | 101 | 115 |
| The cheapest of those | 15,800 | 63 | 65 |

Wrong guess: the small runs, in which the simulator cost half as much as the servers. There the servers' fixed costs hid the cost per phone.

Opening connections was 34% of the simulator's samples, reading records 9% and writing them 6%. No other function had over 3%. Half of the
processes slept for 8 ms whenever they were idle, and used 5% less. At 1.5 connections per invitation the cheapest round would cost about
50 s, by calculation. **So the SDK in Python will not reach 36 s.** That needs a compiled load generator, which the test vectors and the
conformance kit can check now that the protocol is settled. Its handshakes and records alone would cost about 20 s.

### Source ports

A later profile of half the size had 56% of the simulator's time in `Channel.connect`, which is almost only the system call. All phones shared
127.0.0.1, and Linux searches its ephemeral ports for a pair of addresses. With 8,000 open connections a call took 13 to 19 µs, and with 16,000 it took 743 to 1,589 µs (four runs).
With two source addresses it stayed at 17 or 18 µs. Slow phones pile up connections, so the cost fed itself. **Every saturated run above may include it.**

Each process now binds its own loopback address. An address per phone would be more realistic, but would also let aggregators prioritize handshakes, which changes the workload.
The `d4def0b.patch` of `production` and of `time_to_target` gives that commit the same addresses, for a fair comparison.

One run each, on 16 cores. The machine was busier in the first, so the difference is not only this change. Both were verified and invalid.

    python -m benchmarks.production --no-slow-node --rounds 6 --aggregator-count 4 --selector-count 1 --process-count 8 \
        --job $'cohort_size=3000\nquorum=1500\nmin_row_fraction=0.0625' --scenario $'available_count=400000\nramp_up_seconds=180'

| Per round, during the arrival; afterwards | Seconds | Connections per invitation | Failed check-ins | Servers, CPU s | Simulator |
|---|---|---|---|---|---|
| One address | 22.7; 26.3 | 16.7; 23.1 | 36%; 56% | 81; 90 | 180; 210 |
| An address per process | 8.6; 7.5 | 6.3; 2.5 | 24%; 4.6% | 45; 38 | 61; 43 |

The 38 s are 26.0 of aggregators, 4.3 of the selector, 4.4 of coordinators and 3.3 of etcd, against a floor of 14. That suggests about 68 s for 6,000 invited.
The aggregators' profile is flat: Numba kernels 13%, handshakes 10%, writing records 8%, reading them 6%, and no other function over 3%.
A round still has 10 requests per invitation, of which 4 are check-ins.

### 1,000 processes

A twentieth of `tests.robustness.stand_in` ran on the same four cores: 50 processes, 40,000 new phones and 300 invited. A process had
32 MB of its own after five minutes, so 1,000 need about 34 GB. They took 1.5 cores while the phones arrived, and 0.9 to 1.0 afterwards,
with rounds of 15 s. **Twenty times that leaves too little of 32 cores during the arrival,** unless an idle machine is much faster. Each process wakes
about 25 times a second with cold caches, so batching cannot help it. The full size was not run.

The first of these runs reported P2 violations. The history had omitted each check-in without a round in its reply, and a held one can
end without a reply although the server used its report. Those are now recorded, and the second run had no violation.
