# Why deep models stayed behind, and a two-sided preconditioner

## Problem

With the first `adaptive` optimizer (1bcc3ad), 9 of the 40 generated cases of seed 1 ended over 3 points
behind their baseline. Tuning used only that seed and validation users.

## Cause

Mean gap of versions 51 to 60, with one suspect removed at a time. Single runs vary by about 0.4.

| Case | Defaults | A tenth of the local rate | float32 transfers, no adaptive clipping | True dialect weights, full deadline |
|---|---|---|---|---|
| `aliases-0-transformer` | 6.8 | 7.8 | 7.1 | 6.5 |
| `hidden-0-lstm` | 6.3 | 5.5 | 5.8 | 3.7 |
| `slow-text-3-lstm` | 4.6 | 4.2 | 4.3 | 3.4 |
| `scale-3-residual` | 4.0 | 4.1 | 3.7 | 3.7 |
| `pretrained-1-residual` | 3.8 | 3.9 | 3.6 | 3.0 |
| `time-zones-3-transformer` | 3.7 | 3.2 | 3.1 | 4.2 |
| `pretrained-3-transformer` | 3.3 | 3.1 | 3.6 | 2.5 |

Drift, encodings and clipping explain little. Weights explain 2.6 points of `hidden-0`, where nothing
observable predicts dropout, and about 1 of three others. One gradient over 30,000 pooled examples per
round left gaps of 3.2 to 7.7, and ten times the examples still 2.6 to 5.5. So the cause is the optimizer.
All seven languages have three context classes, and need an interaction of two words that is learned late.

## Options

Pooled gradients take a second per run. A cell is the geometric mean of the gaps of eight hard cases and
the synthetic benchmark, from one or two seeds; 0.15 is noise.

| Change, by itself | Gap |
|---|---|
| None | 3.9 |
| Shampoo's roots on both sides; each measured after the other side's (KL-Shampoo) | 4.0; 4.0 |
| KL-Shampoo of the momentum instead of the delta | 5.1 |
| A second, slow momentum; orthogonalizing the step | 4.3; 4.4 |
| Preconditioning by the parameters' own spectrum; decaying their largest singular values | 3.9 to 4.6; 4.3 |
| A gain matrix on the columns; on both sides | 3.8; 4.4 to 7.1 |
| KL-Shampoo and the column gain | 3.3 to 3.5 |
| That, scoring the average of the iterates alone | 3.8 |
| That, with weight decay of 0.2 × rate² instead | 3.1 |

No change helps alone, which is why the [first search](preconditioner-choice.md) rejected the second side.
Whitening gives every direction a step of one size. The column gain then lengthens the steps of directions in
which the delta keeps continuing the momentum.

## What the small cases hid

About 680 random settings, fitted by regression, and some tables added the real-text models.

| Fault of the winner above | Fix |
|---|---|
| The column gain took the text LSTM's early gap from 5.3 to 10.3, and a LoRA case dipped by 10.6 | It fades in over 20 steps, and raises a step's norm by at most half |
| KL-Shampoo: 6.8 on that LSTM | Plain Shampoo: 4.9. It suppresses the largest direction from both sides, and needs one root less. |
| The text transformer's gap at round 150 rose from 2.0 to 2.4: decay erased matrices whose gain had fallen | Decay follows the squared gain: 1.7 |
| The 8 MB LSTM's gap at round 20 rose from 6.0 to 14.1 | Smaller steps for inner and wide matrices: 6.6. Both sides up to an aspect ratio of 24: 5.3. |
| With 3 updates, a half-trained CNN dipped by 8.1 instead of 1.4 (worst of 8 seeds) | No column gain with few updates: 4.2. A wider margin on the agreement: 1.1. |

The width factor alone took a perceptron with 1,536 hidden units from 8.8 to 3.6, against 6.7 before.
With all fixes the hard cases keep their gain. The margin slows rounds of 3 updates: from random parameters
the CNN reaches 55 in 50 rounds instead of 62. A step takes 0.16 to 0.24 s instead of 0.06.

In real rounds, these were no better and are unchanged: 55% of the arrival factor (0.8 better to 0.6 worse over
36 cases), 8 local steps with an example cap of 16, and 2 steps of 32 examples (0.9 better on `hidden-0`,
0.7 worse on `scale-3`).

## Result

Test users, at f7d4f3d. **The goals for generated cases, synthetic rounds and real text are still missed.**

| | Before | After |
|---|---|---|
| Generated cases of seed 1 within 3 points; the largest gap | 31; 7.7 | 34; 5.4 |
| Within 0.5 of FedAdam; the largest deficit | 39; 0.54 | 40; 0.44 |
| Synthetic benchmark, 2 seeds: rounds; seconds | 26, 29; 1,146 | 25, 27; 1,075 |
| Its accuracy; its worst dialect's gap | 57.34; 4.7 | 57.48; 5.3 |
| Real text, rounds: LSTM | 15, 16, 16 | 16, 16, 16 |
| Real text, rounds: transformer | 36, 35, 36 | 33, 44, 36 |
| Its largest gap at round 300: LSTM | 0.76 | 0.56 |
| Transformer | 1.39 | 1.15 at round 250; one seed ran to 300, with 1.04 |

| Remaining case | Gap at round 60 | At round 150 |
|---|---|---|
| `hidden-0-lstm` | 5.4 | 3.7 |
| `pretrained-1-residual` (4.0 before) | 5.1 | 2.0 |
| `aliases-0-transformer` | 4.6 | 1.8 |
| `slow-text-3-lstm` | 3.9 | 1.7 |
| `pretrained-3-transformer` | 3.9 | 1.0 |
| `scale-3-residual` | 3.9 | 1.7 |

The synthetic benchmark takes 344 s more than release 0.3.0. Its phones do report loss and accuracy. The first
probe round costs 111 s, and two more rounds about 88 s; the guarded start takes about that many. The
remaining 145 s or so are short rounds that do not engage. They need two falling losses, and stop at the
plateau near round 10. The rule stays: without any short round, `slow-text-3` was 3 points better at round 10.

Safety, with real local steps and no reported loss unless noted:

| Check | Result |
|---|---|
| Ten trained generated cases, with reported metrics | At most 0.7 below the start |
| LoRA on EleutherAI/pythia-14m, 3 and 16 updates, 60 rounds | Dips of 0 and 0.2 |
| Half-trained CNN and 7-layer network, 3 or 8 updates, 24 runs | Two dip by over 1, at most 1.2 (before: 2.2) |
| Perceptron from random parameters, 10,000 rounds of pooled gradients | Every 1,000th version scores 58.4 to 58.6 |
| Four new words, pooled gradients: accuracy 30 rounds after round 100; after round 700 | 52; 51 (before: 48; 21) |
| Converged generated LSTM and transformer, 10,000 rounds of 3 pooled updates | Gaps of 0.3 and 0.6 (before: 0.3 and 0.4) |
| Converged transformer on chat text, 10,000 rounds of 3 updates | **Falls steadily from 24.3 to 23.3** |

The last row is at the limit of 1 point and still falling. Its cause was not found, and the earlier optimizer
was not run on that model.
