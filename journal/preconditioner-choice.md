# Shampoo, SOAP, Muon and averaging

## Problem

On real text the whitened optimizer needed over twice as many rounds for a transformer as for an LSTM.
A prototype had suggested that Shampoo with averaged versions would halve both. The goals were half of
the rounds on real text, and 18 on the synthetic language. **Both are missed.**

## Method

A throwaway harness replaced a large round by one gradient over its pooled examples. It had the
synthetic network, a CIFG LSTM and a transformer on chat text (1,024 words, about 25,000 tokens per
round), and 13 generated cases of seed 1. Five evolutionary searches tried about 2,400 settings, and
about 30 more per model ran through real in-process rounds.

## Families

Each family had row normalization, a fixed schedule and its own search. The best trial's mean accuracy
over rounds 14 to 18 (synthetic) and 10 to 18 (text):

| Family | Trials | Synthetic | LSTM | Transformer |
|---|---|---|---|---|
| SOAP | 91 | 50.2 | 20.1 | 19.7 |
| Shampoo, inverse square roots on both sides | 92 | 51.7 | 21.2 | 20.0 |
| Muon | 81 | 52.1 | 21.4 | 20.2 |
| Free exponents, momentum before or after | 419 | 52.8 | 22.0 | 20.5 |

The last had more trials, so the table does not rank it fairly. It chose momentum *after* whitening and
an exponent of 0.85, which is nearly the old direction. A later search could add the second side, and
left it out. `python -m experiments.preconditioners` swaps only the preconditioner of the final
optimizer (2,000 invited, one seed, no retuning):

| Preconditioner | Round 20 | 30 | 40 |
|---|---|---|---|
| **One-sided inverse** | 52.9 | 55.2 | 56.0 |
| Row normalization alone | 50.4 | 53.5 | 55.1 |
| Shampoo | 52.8 | 54.9 | 55.7 |
| SOAP | 52.9 | 54.6 | 56.2 |
| Muon | 52.8 | 54.9 | 55.9 |

So the one-sided inverse stays. It needs no root and no BLAS, and its ordered loops are reproducible.

## What else was tried

| Change, by itself | Result |
|---|---|
| Weight decay 0.05 instead of 0.01 | Mean gap of 12 generated cases 3.9 to 3.2; an LSTM with too large an initial scale 10.6 to 3.5 |
| Momentum 0.75 instead of 0.6 | 3.9 to 2.7, but a pretrained model dipped by 4 |
| Dropping momentum where the new delta opposes it | Removed that dip (3.8 to 0), and cost 0.3. It is built as a continuous clamp, so that one device cannot flip it. |
| A weaker division by depth | 3.9 to 3.1 |
| A rate per row; statistics of the delta's change; normalized momentum | No gain. The first made a pretrained model dip by up to 27. |
| 8 times the examples per round | 2.0 to 1.7: curvature limits progress more than noise does |
| 8 local steps instead of 4 | +0.07 on the real LSTM at round 21, +0.03 on the synthetic language at round 27 |
| 8 local steps in 2 epochs | +0.03 and −0.3. **The local recipe is unchanged.** |

## Averaging

Scoring an average of the versions (weight 11 / (10 + t)) gained 0.1 points on real text at rounds 32
and 40. On the synthetic language it gained 4 points at round 24 under a long, high schedule, but reached
only 54.7, against 54.2 for a short schedule with no average. Shipping it would mean two models per
version, one that devices train and one that keyboards use. Not built.

The schedule-free form needs one model: devices train, and keyboards use, 0.65 of the average plus 0.35
of the iterate. After a search for each, the mean gap of the 13 hardest cases was 3.0 with it and 3.4
without. With real rounds the synthetic language gained 0.5 at round 27. It doubles the state.

## Result

Test users, just before the last changes to the dropout correction. Mean curves:

| | Whitened | Adaptive |
|---|---|---|
| Synthetic, 5 seeds: rounds to 55.27 | 24 | 26 |
| Accuracy at rounds 14 and 50 | 48.6, 56.8 | 50.7, 57.0 |
| Real LSTM, 3 seeds: rounds to 15.22 | 21 | 15 |
| Real transformer, 3 seeds: rounds to 15.54 | 58 | 31 |

The whitened figures for real text are the benchmark's control, on its own seeds. The synthetic network
spends rounds 20 to 30 learning one feature, which larger early steps speed up. The safe first step costs
about 2 rounds there.

A [second pass](two-sided-preconditioner.md) added the second side after all, together with two other changes.
