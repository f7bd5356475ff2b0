# Whom an evaluation represents

An evaluation of 0.4.0 borrowed the weights of training, and gave confident wrong answers. With no dropout,
the locale boost turned a true -0.0020 into +0.0033 [0.0014, 0.0053]. A job that had not trained corrected
no dropout at all. Slow phones that missed the deadline moved 0.220 to 0.245. Routed devices were served a
release that none of them had scored. Its coverage test had passed, because it gave the plan the true
completion rates.

The target is now the plain mean over the invited devices.

## Weights after the close

A weight from the round's own completions is unknown when a report arrives.

| Design | Verdict |
|---|---|
| Sums by stratum, weighted at the close | Misses app versions, speeds and arrival times. Not built. |
| Sums by all of those | Nearly every cell is one device, and "late" depends on when the round closes. Not built. |
| Each device's values in the checkpoint | Chosen. At most 256 bytes per device, in memory until the round ends. It also removed the unbounded integers. |

A cohort keeps only 256 strata, and merges the rest without their language. An evaluation's cohort
therefore stores one compressed byte per device and dimension.

## Each part alone

Coverage of the overall 95% interval of a difference, in 400 fleets of `tests/unit/core/quality/evaluation_fleet.py`
(seeds 1000 to 1399, 6,000 invited). The difference depends on every group, on the link speed, and on a hidden
slowness that delays the report. Columns are the share of the devices that the deadline cuts off.

| Weights | None (210 fleets) | 2% (87) | 10% (103) |
|---|---|---|---|
| Equal | 75% | 74% | 62% |
| Without the completion model, so without measured speeds | 91% | 92% | 83% |
| Without the correction for the close | 95% | 92% | 78% |
| Without raking | 94% | 95% | 86% |
| First version: all arrivals of the second half represent the cut-off devices equally | 95% | 92% | 82% |
| The later ones represent more | 95% | 94% | 84% |
| And half the correction counts as a standard error (the base of rows 2 to 4) | 95% | 94% | 85% |
| The whole correction does | 95% | 95% | 89% |
| And the tail starts after 85% of the arrivals | 95% | 95% | 91% |
| Chosen: no fit; 3 devices per arrival in the last fifth, and the whole correction as a standard error | 95% | 97% | 97% |

On 450 other fleets (seeds 2000 to 2449), the chosen design covered 96.9% of the overall means and
differences, and 95.6% of those by group.

- **The close.** A measured speed cannot show that a phone will score slowly. Giving every missing device to
  the last arrivals is the assumption that failed in training, where fast phones can vanish most. So
  only the devices that may still be running go to them. If arrivals have ended, there is no correction.
- The first versions (commit c566570) fitted that number to how fast arrivals slow down in the second half
  of the round. Wrong guess: its uncertainty would be enough. The larger error is that the cut-off devices
  are slower than any that reported.
- The fit then failed on a real cluster. With 400 devices and a deadline of 4 s, a delay of 1 s put the fast
  majority into the window, whose end looked like the end of all arrivals: 0.257 [0.248, 0.266] for a true
  0.220. A later window failed too. The fixed ratio covered the truth with delays of 0.6 to 1.4 s, and in 7 of 8
  runs on a busy machine. The miss was 0.290, close to the fast devices' 0.300: no weight can represent
  devices that are almost absent. The fixed ratio costs precision: with two kinds of phones, 0.11 of a
  bias of 0.23 remains, where the fit left 0.06. A longer deadline is the remedy.
- **Raking** gains nothing in these fleets. It stays because the correction for the close is blind to
  groups: it would take weight from a group that aborted and give it to one that was late.

## Waiting instead of extrapolating

The correction for the close left half of the bias, because no weight can recover values that never
arrived. The cause was the deadline, which an evaluation took from training: there it bounds the cost of
a round, and the next round corrects its error. An evaluation runs once. It now stays open while the second half
of its age has over 2.5% of the reports, which is its rule before the deadline too, for up to four
deadlines. It also ignores `goal_count`, which kept only the fastest devices.

Of 400 devices on a real cluster, 40% have an accuracy of 0.1 instead of 0.3, and an exponential delay whose
mean is the deadline of 4 s. The true mean is 0.220. One run each:

| Added delay of all devices | Close at the deadline | Extended |
|---|---|---|
| 0 s | 0.225 [0.174, 0.276] | 0.220 [0.210, 0.230] |
| 1.4 s | 0.245 [0.189, 0.301] | 0.220 [0.208, 0.232] |
| 3.3 s, on an overloaded machine | Failed, without a result | 0.220 [0.209, 0.231] in the second attempt; another run did not finish |

An attempt without any report at the deadline is still abandoned, as in the last row. The cost is that
training waits longer, but only while reports arrive. Always waiting for four deadlines was rejected:
dropouts never report, so every evaluation would take 10 minutes. Devices that all start to report after a
silence as long as the round's earlier age are still taken for dropouts.

## Routed devices

A routed device checks in at the slots of its own job, so it almost never has a slot of the entry job.

| Design | Verdict |
|---|---|
| Move all devices to the entry job's slots first | Stalls every arm for up to two periods, 10 minutes by default. Not built. |
| Own slots, and weights by the chance of an invitation | The weights were written and removed. A job with a short period fills the cohort, and displaces the others. |
| Own slots, and a device counts from its k-th slot | Chosen. k is uniform below the longest period over its own, so every device's first counting slot is uniform in the longest period. |

A job without slots has no such clock, so the selection waits for its retry window and its open round.
The selection restarts when the evaluation is requested, because devices that were already waiting had
filled it. The first version skipped the leader's requests during that wait, and aggregators then turned
their candidates away as unreachable; the test with six pairs of periods found it. Load shedding in only one
of the jobs still lowers its devices' chance.

A job's own `[targeting]` still applies, though the excluded devices can read its releases. It may
express consent, which an evaluation must not override.

The slots alone were not enough with pace steering: see [the bug](bugs/evaluation-takes-other-cohort.md).

## Small groups

Leaving a pool of under 10 devices out of the overall mean made a version's mean jump from 4.04 to 3.69
and back. Now the smallest listed group joins such a pool, which costs that group its name. For
overlapping groups, no such rule stops every subtraction: a language minus its listed locales can be
three devices. Their means are rounded instead, by at most a quarter of a standard error.
