# An open round's devices go before the next cohorts

## Problem

On separate machines, c7f64379 kept a round open for 6.3 s, although 90% of the phones had sent their update after 4.6 s. One traced and profiled run of `benchmarks.time_to_target.hosts` showed where they waited.

| Seconds after the opening | Finding |
|---|---|
| 0 to 0.4 | 450 held check-ins resumed at once, and blocked each loop twice for 0.1 to 0.2 s. Other aggregators waited for those loops' differences: the staging's `encode` took 0.06 s if it ended before the opening, and 0.4 to 0.55 s otherwise. |
| 0.3 to 1.5 | A machine sent 1 GB at up to 690 MB/s. Nearly half of the requests were not the round's: catch-ups of the next cohort, and in half of the rounds a new cohort's prefetches. |
| 2.5 to 6 | The loops were 92% to 98% busy, mostly with the next cohort's check-ins, ranges and speed tests. Requests went before transfers, so complete uploads lay unread in their sockets. |

A phone's trace cannot show the last wait, since its kernel takes the upload at once. The leader saw it as lateness, and lengthened the next budgets.

## Design

- **A third queue.** A connection enters the scheduler's urgent queue with an assignment or a valid ticket, and leaves it with any other reply to a check-in. That queue goes first for 0.25 s, and then gets six sevenths of the time.
- **Held members resume in batches of 8,** the slowest links first, once the round's files are ready or 0.5 s have passed.
- **A prefetch starts after the opening's downloads,** which is 1.2 s for 500 members per aggregator. It waits for at most half of the time that its link can spare, so a phone of the slowest class does not wait.
- **The receipts that a publication releases** follow the next round's assignments in those batches.
- **Differences are prepared for the files that the waiting members hold.** The last cohort's files were the guess before, which missed version 0 and every change of the invitations' lead.
- **A fourth large cohort waits for version 1.** It used to fetch 12 GB of version 0 during round 1, which then closed after 5.8 s instead of 3.3, and needed 2.8 s for its sum.
- **Refuted first reports lengthen no wait.** See [the second round](#the-second-round).

The last four were not measured alone. The gain is clear on loopback, and [uncertain on separate machines](#against-deead80c-the-round-is-open-as-long-as-before).

## Each rule alone

`python -m experiments.opening_order RULES --seed N` has two aggregators with 750 members each on loopback, whose loops are then 85% to 95% busy. Three arms ran at once on an idle 32-core EPYC,
alternating with the other three, on seeds 51 to 53. Each figure is a run's mean over rounds 4 to 12. The host delayed the first run of the first three arms by 21 CPU-seconds.

| Rules | Download's wait, s | A slow phone's whole wait | 93% received | Closed | Counted |
|---|---|---|---|---|---|
| `none` | 0.49, 0.40, 0.34 | 1.19, 0.97, 0.87 | 5.83, 4.62, 4.74 | 6.53, 5.31, 5.49 | 909, 905, 892 |
| `queue` | 0.09, 0.19, 0.18 | 1.00, 0.76, 0.74 | 4.70, 4.26, 4.16 | 5.53, 4.95, 4.90 | **855, 872,** 900 |
| `release` | 0.61, 0.41, 0.33 | 1.09, 0.78, 0.70 | 5.55, 4.64, 4.42 | 6.43, 5.29, 5.04 | 915, 897, 885 |
| `prefetch` | 0.25, 0.20, 0.20 | 0.75, 0.65, 0.66 | 4.42, 4.26, 4.23 | 5.20, 5.01, 4.96 | 909, 890, 891 |
| **All three** | 0.14, 0.16, 0.16 | 0.46, 0.54, 0.56 | 4.20, 4.17, 4.51 | 4.96, 4.85, 5.39 | 896, 910, 903 |
| All three and `threads` | 0.27, 0.22, 0.12 | 0.94, 0.72, 0.79 | 5.28, 4.26, 4.21 | 6.19, 4.98, 4.94 | **834, 827, 853** |

A slow phone has under 3 Mbit/s, and its whole wait is for the assignment and the download. With all three rules 90 to 98 of them were counted, against 87 to 94 with none.
The queue alone counted fewer phones in two runs, probably because the next cohort was late. **The rules add no capacity:** a loop that is saturated for a whole round now delays the next cohort instead of the open round.

## What was not built

| Option | Why not |
|---|---|
| Handshakes and long TLS writes on threads | My first guess, and the arm `threads`. They are 19% of a loop's time on separate machines. The loop saved 0 to 1.3 s per round, the process needed 1 to 2.8 s more, and 7% fewer phones were counted. A thread needs the interpreter lock several times per call. |
| The same in a compiled loop that never takes that lock | It could save about 1.1 of a loop's 6.8 s per round, by calculation, and would share OpenSSL's sessions between threads through raw pointers. |
| Prefetches from the selectors | Another handshake per phone, and a storm would reach the prefetches. The machine's link is the same. |
| Poll the arrivals before the budget ends | It would close 0.15 s sooner, by dropping the slowest phones. |
| Open round 1 sooner | The slowest phones end their 2 MB about 1.5 s before it opens. |

## On separate machines

One verified run each, with seed 41, on different sets of machines. The second also has one sum per region and other changes, which shortened the time from the close to the opening.

| | c7f64379 | 4d6f1036 |
|---|---|---|
| Seconds to target; rounds | 180; 18 | 147; 17 |
| Round 1 opens; a round is open | 27.4; 6.30 | 27.3; 5.54 |
| A counted phone's wait for its download | 1.02 | 0.57 |
| The staging ends after the opening | 0.3 to 0.8 | 0.1 to 0.24 |
| Phone GB | 194 | 176 |

### The second round

In both runs round 2 opened 30 s after its invitation, which is the limit: 2 and 7 s after version 1, on idle links. The first three cohorts had filled the links with version 0, which slowed the second one's first measurements.
A member that finishes replaces that speed, but 7% leave during their prefetch, and I infer that those made up the slowest 1%. The speeds are not logged, so this was not observed.
If two thirds of the first reports that ask for a longer wait than the last cohort's were followed by a prefetch within that time, the rest no longer count.
In three later runs round 2 opened 0.5 to 0.6 s after version 1.

### Against deead80c: the round is open as long as before

These runs alternated on one set of machines, whose hosts took 9% to 18% of the aggregator machines' time, against 4% to 7% above. Medians of rounds 3 and later, in the first two verified pairs:

| Seconds | deead80c | With these rules |
|---|---|---|
| A counted phone's mean wait for its download | 1.07, 1.21 | 0.87, 0.74 |
| Half are assigned | 0.46, 0.38 | **0.69, 0.52** |
| 90% have uploaded | 4.41, 4.56 | 4.48, 4.18 |
| The budget | 5.11, 5.16 | 5.35, 5.13 |
| The close | 6.04, 5.95 | **6.10, 6.04** |
| To target | 168, 164 | 166, 156 |

**So the 0.76 s of the first comparison did not recur,** and these runs' gain is in the time from the close to the opening. That shorter gap also leaves the staging unfinished at the opening, so part of the download's wait has moved to the assignment.

### What stands in the way

| Cost | Measurement |
|---|---|
| 17 s, once | Round 1 opens after 27 s instead of 10, since a phone at 1 Mbit/s needs 17 s for the [precise version 0](bugs/trained-model-gets-coarse-first-copy.md). |
| 0.8 s per round | The median close is that much later than the median budget, and about 0.6 to 1.1 s later than the usual updates. The rule for the arrivals' tail and the polls remain as causes. I did not separate them. |
| 0.7 s per round | The opening's own downloads are about 0.5 GB per machine, on a link of 0.7 GB/s. |
| 0.3 s per round | The model's fetch takes 0.31 to 0.36 s and the encoding 0.15 to 0.19 s, after which the round is already open. |
| 0.2 to 0.4 s per round | Trainings wait for a simulator's core, and longer if the downloads end together. |

## One machine

`python -m benchmarks.time_to_target --seed 64 --process-count 22`, alternated on an idle 32-core EPYC. Nothing was tuned on that seed. All six runs were verified, and **all are invalid,** since the simulator was saturated.

| | deead80c | 1c545976 |
|---|---|---|
| Seconds to target | 232, 197, 229 | 222, 216, 212 |
| Rounds | 29, 27, 30 | 29, 28, 28 |
| Round 1 opens | 7.1, 6.5, 6.6 | 23.5, 23.1, 23.5 |
| Seconds per round | 7.75, 7.04, 7.42 | 6.83, 6.90, 6.75 |
| Failed check-ins, of 1.3 to 1.5 million | 62,747; 20,704; 34,253 | 2,635; 2,644; 1,613 |
| Invited phones that were not counted, % | 41.9, 40.9, 41.3 | 40.4, 40.6, 40.6 |
| Phone GB | 288, 267, 299 | 316, 306, 308 |
| The simulator's peak utilization | 1.00, 0.99, 1.00 | 0.96, 0.94, 0.93 |
| CPU-seconds that the machine waited for its host | 41, 2, 20 | 6, 10, 2 |

The times to target overlap, and the goals of 170 s and no failed check-in are missed. The remaining failures are probably [the refusals of selectors that lack a core](bugs/selector-refuses-after-a-pause.md).
After 23 s, 28 rounds would have to take 5.2 s each, but from round 5 on none was open for less than that.
At a quarter of the size, handshakes were a third of the simulator's time and training a ninth. No function of the SDK had 2%, so it is unchanged.
