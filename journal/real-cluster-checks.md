# The new round on real processes: accuracy, released SDKs and the demo

## Problem

Invitations ahead, measured weights and time budgets were tuned in one process on a virtual clock, and old clients were
imitated by the current SDK. Either shortcut could hide a difference. Each figure here is one run on an 8-core AMD EPYC virtual machine.
The same demo differed by a third between minutes on one machine, so compare only neighboring runs.

## Accuracy

`python -m benchmarks.generality.cluster CASE --seed 101 --process-count 6`, as the mean of the last 10 versions:

| Case | Commit | Rounds | Centralized | Cluster | One process | Round (s): cluster | One process |
|---|---|---|---|---|---|---|---|
| `heavy-typists-0-bigram` | 1d34101 | 35 | 52.79 | 51.93 | 52.13 | 21.3 | 21.1 |
| `home-links-4-bigram` | aa72f8f | 25 | 57.34 | 55.44 | 54.99 | 33.4 | 38.8 |

The second case has not settled after 25 rounds: its last 10 versions on the cluster range from 53.0 to 57.1, so 0.45 points
are within the noise. Every version was re-derived, and no attempt was abandoned.

The benchmark needed three changes, and the servers none:

- It had 1.6 phones per invitation, but up to three cohorts are now live at once. It has 4.
- It turned pace steering off, with a retry window of 1 s, which would have made most of 24,000 phones poll every second.
  It now uses the default steering.
- Only the cluster's job had `max_version`, which gives the last 5 versions the full budget. Without it the first case has
  51.83 and 15.6 s in one process.

The default `--time-scale` is now 1, because the least budget and the latency allowance are in real seconds. The first case
kept the cores 95% busy in its short rounds, and some of them counted only 3,180 to 3,300 of about 3,570 finishers.
The second left a quarter of the cores idle. A larger model needs more cores or a lower scale.

## Released SDKs

`python -m benchmarks.released_clients 3d137c9=0.05 89660e7=0.05 current=0.9` (at d4def0b) runs each release's own simulator against
the servers of 1d34101, for 10 rounds of about 400 phones with default settings and links paced as for an 8 MB model.

| Fleet | Finishers counted: 3d137c9 | 89660e7 | Current | Round (s): first | Last five |
|---|---|---|---|---|---|
| 3d137c9 | 2,510 of 2,510 | | | 92 | 50 to 53 |
| 89660e7 | | 2,520 of 2,520 | | 93 | 49 to 53 |
| 30%, 30%, 40% | 859 of 859 | 635 of 635 | 972 of 972 | 81 | 52 to 55 |
| 5%, 5%, 90% | 151 of 151 | 114 of 114 | 2,264 of 2,264 | 82 | 57 to 66 |

A repetition at 43fbc11, with 4 rounds of both old releases and 3 of the last fleet, also counted all 1,713 finishers.

The simulators' counters cannot measure this. The old ones report about 270 `stale_base` refusals per run, a tenth of the
uploads, although every finisher is in a manifest: so they come from phones that were drawn to vanish. The benchmark records
each phone's drawn behavior and receipt, and looks the receipt up in the verified manifest.

In three fleets, one to three rounds after the first took over 100 s. The machine was saturated while the first round began, and
[the next rounds wait for the slowest arrivals so far](unplanned-devices.md), but the cause was not traced.
A tenth of old phones makes rounds as long as a fleet of them does.

## The demo

The demo gave the simulator half of the cores. Phones now send more requests, so those 4 processes were 88% busy while a sixth of the machine was idle.

| `rookfl demo`, 18 rounds | Version 0 (s) | Last version (s) | CPU-seconds | Accuracy |
|---|---|---|---|---|
| 0.4.0 | 30 | 198 | 1,073 | 52.3 |
| 1d34101, 4 simulator processes | 40 | 230 | 1,458 | 54.1 |
| **aa72f8f, 7 simulator processes** | 34 | 167 | 1,190 | 54.0 |

Version 0 waits for the kernels to compile; with cached ones it comes after 5 s. Seconds per round in two series of 4-round runs:

| Simulator processes | Other change | First series | Second series |
|---|---|---|---|
| 4 | | 9.7 | 7.3 |
| **7** | | 7.1 | 4.9 |
| 7 | 4 aggregators instead of 3 | | 5.5 |
| 6 | Phones share connections | 7.2 | |
| 6 | Two cohorts of phones, so that one prefetches during a round | 7.9 | |

Shared connections were the first guess and gain nothing without TLS. On 2 cores, the default 5 rounds took 267 s and reached 43.1%.
