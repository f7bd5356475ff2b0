# The CPU targets, against d4def0b and against their floors

## Problem

The targets of the device path are ratios to d4def0b, but `benchmarks.production` had run on the two commits only at different times and on different machines.

## Method

    python -m benchmarks.production --no-slow-node --scenario $'available_count=300000\nramp_up_seconds=112.5\nsession_seconds=1350'

d4def0b with its patch and b5d21b1c alternated three times on a 32-core EPYC virtual machine that ran nothing else. The fleet has the default rates of arrival and turnover,
and is smaller so that six runs take 22 minutes. b5d21b1c's phones had stored slots, which d4def0b lacks. Every version was verified.

**All six runs are invalid,** because the simulator was saturated: in d4def0b's steady rounds too, and in b5d21b1c's only during the arrival, judging by its CPU time.
d4def0b's first two runs waited 127 and 148 s for the host's cores, and b5d21b1c's 67 and 18 s. The third pair waited 6 and 1 s, so it is the fairest.

| Per round | d4def0b | b5d21b1c | Target | Floor | Verdict |
|---|---|---|---|---|---|
| `server_cpu_seconds` | 141, 142, 103 | 61, 58, 53 | 0.45 times; about 36 | 19, 17, 15 | Ratios of 0.43, 0.41 and **0.51. The fairest pair and the 36 s are missed.** |
| `arrival_cpu_seconds` | 255, 175, 122 | 102, 93, 98 | A third; about 36 | About 35 | **Missed:** 0.40, 0.53 and 0.80 |
| `connections_per_invitation` | 11.4, 12.8, 8.8 | 1.94, 1.83, 1.56 | 1.5 | 1.25 | **Missed** |
| The same during the arrival | 35, 27, 19 | 6.3, 6.1, 6.0 | | | |
| Failed check-ins | 31%, 33%, 41% | None | Under 0.1% | | Met |
| The same during the arrival | 36%, 36%, 34% | 6.0%, 5.4%, 2.9% | | | **Missed** |
| The largest aggregator, GB | 1.34, 1.30, 1.17 | 1.02, 1.04, 1.02 | 1 | | **Missed,** with 0.16 GB of shared libraries |
| The simulator's CPU-seconds | 198, 207, 145 | 64, 59, 54 | Below the servers' | [About 20](simulator-cost.md#at-full-size-not-met) | **Missed** by 1% to 5% |
| Seconds | 14.8, 15.2, 10.8 | 6.9, 6.7, 6.2 | | | |

The other targets were not measured again.

| Target | Last measurement | Verdict |
|---|---|---|
| 24 s with `--cdn` | [The aggregators got no cheaper](member-cost.md#the-roofline-and-what-remains) | **Missed** |
| 33,000 first contacts a second | [16,490 with 4 selectors](event-batching.md), of which 3,294 were answered | **Not shown.** 8 selectors should suffice. |
| A storm lengthens rounds by at most 1.5 times | [9.2 to 11.8 s against 10.4](selectors.md#measurement), in one run with new phones | Met in that run. Stored slots were not run there. |
| A version within 30 s of the departure | 31.2 s in that run | **Missed** |
| 1,000 simulator processes on 32 cores and 128 GB | [A twentieth on one core](stand-in.md#what-1000-processes-need) | The memory fits. The cores are saturated during the arrival. |

## The roofline

The second run has the median. An invitation has 1.83 handshakes of 0.59 ms, 10.3 requests of 71 µs, 0.90 MB at 0.98 ms and 0.10 ms of additions.
That floor is **2.9 ms, and it costs 9.7.**

| CPU-seconds per round | Measured | Floor |
|---|---|---|
| Aggregators; selectors | 45.0; 4.1 | 6.5 of handshakes, 4.4 of requests, 5.9 of transfers and 0.6 of additions |
| Coordinators; etcd | 4.8; 4.3 | 0 |
| **All** | **58.1** | **17.3** |
| The arrival's 26,200 further connections | 34.7 | About 17, for a handshake and a request each |

[member-cost](member-cost.md#the-roofline-and-what-remains) divides the aggregators' time. A new profile with 250 invited per aggregator had the same shape:
handshakes 14%, records 11%, compiled kernels 8% to 12%, and no function of the check-in above 1.1%. No local change was found that gains more than that.
The 32 s by which the device path exceeds its floor need compiled code, or fewer requests and connections in the protocol.

**The smaller fleet overstates b5d21b1c's arrival,** which was noticed only afterwards. A phone connects at once if it has a slot of the last 300 s.
This fleet's stored period is 320 s, so 94% do. With 800,000 phones it is 853 s, and 35% do. That is 11,000 fewer first contacts per round, or about 15 s by calculation.
The target would still be missed.

## One malloc arena for an aggregator: left out

Aggregators of one cluster ran with and without `M_ARENA_MAX = 1`, on a busy machine.

| | Default | One arena |
|---|---|---|
| Peak MB with 200 invited each | 730, 755 | 664 |
| With 300 invited each, and the variants exchanged | 800 | 774, 774 |
| CPU-seconds in those runs | 33.6, 33.6; 40.5 | 33.5; 40.4, 40.2 |
| CPU ms for both ends of a handshake, in four threads, alternated | 1.71, 1.80, 1.83 | 1.80, 1.87, 1.84 |

The gain shrank as the share grew, so it may not reach the 20 to 45 MB that a share of 750 needs. It would also make the handshake threads share a lock with the loop during an overload.

## Selectors in the Helm chart

The chart started none by default, so its aggregators took every storm. It now starts two, and requires `selector.url`. Starting them only if that value is set
would have kept earlier values files valid, but also the unprotected default. Such a file now fails before any change, with a message that names both choices.
