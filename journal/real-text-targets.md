# Real text and small cohorts against their targets

## Problem

The defaults of 0.6.0 were chosen one change at a time, and were never compared with d4def0b on real text.
The paired counts of [random-start](random-start.md#result) came from a script that was not committed, and the 8 MB LSTM had not been shown to reach its target.

## Method

```sh
mkdir OLD && git archive d4def0b | tar x -C OLD
python -m benchmarks.release_comparison OUTPUT OLD . lstm-small transformer-small heavy-2000 heavy-600 --seed 31 --seed 32 --seed 33
```

Both trees run complete rounds with the same phones, on the virtual clock of `benchmarks.real_text`, which has 5 s between rounds. The seeds chose nothing. A run ends once it has kept its target for at least six versions.
The new tree is b5d21b1c. With the optimizer's later changes, at 5ce8351d, the four rounds that were repeated have identical output. The command takes about two core-hours of a busy Xeon.

That clock does not understate the gain. The first rounds take 14.1 s and 9.2 s on it, and the main job's took 12.5 s and about 9.4 s [on separate machines](time-breakdown.md#against-d4def0b-069-of-its-time).

## Result

Means of three seeds. The floors are explained below.

| Measure | Target | d4def0b | Now | Floor | |
|---|---|---|---|---|---|
| Small LSTM | 0.7 of the seconds | 303 s | 252 s: **0.83** | 116 s | Missed |
| Small transformer | 0.7 | 594 s | 526 s: **0.89** | 145 s | Missed |
| The median case of `generality` | 0.7 | | | | Not measured |
| 8 MB LSTM on a cluster | 15.9 within 360 s | Not measured | 15.5 at 382 s, at d2808329 | | **Not shown** |
| 2,000 invited | 0.5, within 3 points | 1,042 s | 682 s: **0.65**, within 3 points | 379 s | Time missed |
| 600 invited | 0.5, within 3 points | 4,720 s | 2,059 s: **0.44**, within 3 points | 838 s | Met |
| `tiers-0-lstm` at round 180 | A gap of 3 points | 3.65 | **3.42** | 1.67 | Missed |

| Per seed | d4def0b: rounds; seconds | Now: rounds; seconds | Phone GB, before and now |
|---|---|---|---|
| Small LSTM | 21, 22, 20; 303, 318, 289 | 23, 25, 24; 239, 266, 252 | 216, 220 |
| Small transformer | 36, 34, 37; 591, 525, 665 | 43, 42, 40; 542, **539**, 496 | 398, 399 |
| 2,000 invited | 47, 42, 48; 1,084, 893, 1,150 | 40, 36, 40; 703, 632, 710 | 185, 119 |
| 600 invited | 88, 99, 92; 4,475, 5,338, 4,347 | 79, 97, 84; 1,869, 2,159, 2,150 | 165, 98 |

**Real text needs more rounds than with d4def0b on every seed,** and so 14% to 17% more invitations. One transformer run is also slower.
On seed 31, which ran to round 56, the transformer's last five versions have 15.74 against 16.04, after 1,069 s against 1,406. Real text was not compared at round 180.

Part of the gain is a smoother curve. Until the mean of three versions first reaches the target, the four ratios are 0.92, 0.86, 0.69 and 0.48.
With 1 s between rounds, as in the earlier entries, they would be about 0.71, 0.80, 0.61 and 0.39 by subtraction. No cluster has had such a gap.

## The short budgets gain no time on real text

The third row is today's tree with d4def0b's work: `_MIN_MAJORITY_RATIO = 32`, `_MAX_ROW_FRACTION_RATIO = 8` and `_MAX_SHORT_RELATIVE_WEIGHT = 12`. It keeps the slower growth of the late budget.

| | LSTM: rounds, seconds, GB | Transformer | Its rounds per seed |
|---|---|---|---|
| d4def0b | 21.0, 303, 216 | 35.7, 594, 398 | 36, 34, 37 |
| **The defaults** | 24.0, 252, 220 | 41.7, 526, 399 | 43, 42, 40 |
| The defaults with d4def0b's work | 17.0, 247, 171 | 35.0, 555, 380 | 36, 30, 39 |

- **The optimizer and the weights save the LSTM 4 rounds, on every seed.** On the transformer their gain is still not shown: 0, 4 and -2 rounds.
- **The short budgets then cost both models 7 rounds,** which take about as long as the budgets save. They also cost the LSTM 28% more bytes.

The transformer's versions 17 to 21 on seed 31, in one run each:

| Change of the defaults | Accuracy |
|---|---|
| None | 13.82 |
| Samples of up to 8 times the smallest | 13.87 |
| Full work for the median phone | 14.36 |
| Both, with a weight limit of 12 | 14.50 |
| d4def0b | 14.44 |

Wrong guess: that the smaller samples were the cause, as [suspected in fine-tuning](bugs/fine-tuned-transformer-lost-accuracy.md). Most of it is the omitted examples.
The lag then persists, although both trees give the median phone its full work from version 24. So on real text a short round postpones its examples, whereas the 8 MB synthetic preset needs no more rounds with it.

**The defaults stay.** The short budgets are most of the main job's gain, and cost real text no time in the mean. But they do not meet the rule that a default gains on both real-text models.
A ramp by version number cannot suit both kinds of job. The budget should follow the measured noise of the mean delta. That was not built, and would need the 180-round cases again.

## The remaining rounds and seconds

A floor is an oracle's rounds, each as short as the slow phones' transfers allow. No design reaches it, since the oracle trains on more examples than such a round holds.

| | LSTM | Transformer | 2,000 invited | 600 invited |
|---|---|---|---|---|
| The oracle's rounds | 11.8 | 15.0 | 33.8, 29.1, 32.0 | 73.5, 63.6, 72.3 |
| Today's rounds | 24.0 | 41.7 | 37.9 | 85.4 |
| The shortest round, s | 9.2 | 9.2 | 12 | 12 |
| **Floor, s** | 116 | 145 | 379 | 838 |
| The further rounds, at that length | 112 | 245 | 75 | 187 |
| Time for more examples than a minimal update has | 24 | 136 | 197 | 615 |
| The late budget's growth and the first prefetch | Included | Included | 17 | 380 |
| Sum | 252 | 526 | 668 | 2,020 |

The real-text oracle is that of [random-start](random-start.md#the-remaining-rounds), on validation authors, and its floors include 7 s before round 1. The others are from
`python -m experiments.round_length heavy-600 31 90 55.57 --oracle` and its like, so their columns count until the mean of three versions reaches the target.
Their shortest round is the 8 s of [small-languages](small-languages.md#time), with 4 s more between rounds.

Both small cohorts need 1.2 times the oracle's rounds. **With the oracle's rounds at today's 17.2 s, 2,000 invited would still take 0.56 of d4def0b's time.** Half needs a better optimizer or a shorter gap, and not better weights.

## The 8 MB LSTM

A complete round needs about 300 CPU-seconds, so three cores could not run it. `experiments.accelerated_text` moves the phones' SGD to a GPU, and keeps the rest of `VirtualJob`.
No GPU could be obtained, so **it has run only on a CPU, for one round of the small LSTM per tree.** There the deltas of both small models differ from the kernels' by at most 2.4e-6 of their norm.

The only run that kept the target is [that of 1e68de7](large-lstm.md#the-runs), with 36 rounds and 722 s. If today's defaults need 1.14 times those rounds, as the small LSTM does against d4def0b,
then 41 rounds at the 11.9 s of the last cluster run take about 490 s. That is an estimate. 360 s would need 30 such rounds.

**With format 7 it reaches its target of 15.9 at version 45.** This is one run of `lstm-large` with seed 31 at commit 1538b071, with complete rounds on the virtual clock. It is the job of `python -m benchmarks.release_comparison.curve lstm-large 31 100`, run as a `ParallelJob` on five CPU processes.

| Version | 5 | 10 | 20 | 30 | 40 | 44 | **45** | 50 |
|---|---|---|---|---|---|---|---|---|
| Accuracy | 10.01 | 13.05 | 14.51 | 15.44 | 15.80 | 15.896 | **15.95** | 16.10 |
| Seconds | 73 | 119 | 221 | 358 | 499 | 563 | **582** | 707 |

It kept the target for six versions, was still rising by 0.03 per round, and was stopped there. Devices moved 452 GB until version 45. No update was rejected, and no attempt abandoned.
So the estimate was 4 rounds too low, and the goal of 360 s is missed by 60%. Version 20 is 0.6 behind [the two cluster runs](large-lstm.md#the-runs), whose rounds were longer. The baseline of 18.90 has not converged, so the true gap is larger.

## The deep model

`python -m benchmarks.generality.regression OUTPUT 8821-tiers-0-lstm` gives 49.90 at 5ce8351d, against a baseline of 53.32. The `observable-oracle` arm has 51.65 with the same optimizer, in one run.
So the optimizer can pass this case, and the weights and budgets cost 1.75 points. The two were not separated, and [the bug](bugs/deep-model-misses-accuracy-limit.md) stays open.
