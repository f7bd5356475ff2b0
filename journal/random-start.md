# Fewer rounds from a random model

Format 7 has deleted [the first bias](bugs/scaled-logits-break-first-step.md) and [the test for an accuracy of 0](bugs/zero-accuracy-starts-trained-model-fast.md).

## Problem

The synthetic benchmark needed about 30 rounds, and half of its time needs about 20. The [published average](published-average.md) was off because it did not help the real-text LSTM.
The transformer sometimes had 1% at round 5 instead of 10%, for an unknown reason.

## Method

"Pooled" is `experiments/batched_search`: one gradient of 24,576 examples per round, on three coarse copies, scored on validation users. Commit 83fa5cc0 has every losing rule below.
A synthetic run varies by 0.3 points with its initial model, and a text run by 0.05 to 0.1. A round is worth about 0.25, 0.08 and 0.06 points. Four requests for a GPU failed, so the samples are small.
"Complete" is the virtual job, with local steps, weights, copies and sampled uploads.

## Each change alone

Pooled, near round 20, in points. The seed count is in parentheses. The first row is from the earlier entry, except for the 8 MB preset.

| Change | Synthetic | 8 MB preset (1) | LSTM (2) | Transformer (2) | `slow-text-1-lstm` (3) |
|---|---|---|---|---|---|
| **The average and the powers of single values** | +0.77 | +0.83 | +0.03 | +0.12 | -0.2 |
| **Normalized columns** | +0.04 (4) | +0.79 | -0.01 | | +0.42 |
| **A vector's values normalized with the exponent 3/4** | +0.13 (4) | | +0.10 | | +0.10 |
| **The logarithms of the frequencies as the first bias** | -0.06 (10) | | +0.22 | +0.11 | +0.15 |
| Deflation of a wide layer's 64 largest singular values | | +0.78 | | | |
| That, after normalized columns | | -0.03; -0.25 with one iteration | | | |
| Each row preconditioned by its last 6; 2 differences | -0.04; -0.15 (4) | | | | |
| The rows' damping 0.5 instead of 0.012 | +0.21 (4) | | -0.03 | | -0.15 |
| Steps 1.3 times as long | +0.17 (4) | | -0.21 | | 0.00 |
| The initial layers times 0.4; 1.6 | -0.57; +0.26 (4) | | -0.05; -0.21 | | -0.51; -0.18 |
| Ten constants from a search | +0.16 (10) | | | | |

The bold rows are now the default, except for [the powers of single values](bugs/value-powers-make-bigram-diverge.md), which every figure below still includes, and `accelerated_optimizer` is gone. The second to fourth apply only after a start at chance level, and add no state.
Together they took the pooled 8 MB LSTM from 14.50 to 15.14 at round 20, in one run. Deflation added 0.03 to that, and 0.34 without the column and vector rules on another seed.
Without the first bias, those two rules cost that model 0.3 to 0.5, in four runs with various other changes. So they may slow a wide LSTM that has no output bias.

**Columns.** The 8 MB preset's words are the *shorter* side of its output matrix, so no word was normalized. That was the whole gain of the deflation, which costs 0.25 CPU-seconds per step.

**The first bias.** Normalized steps moved an output bias by 0.1 per round, although frequent and rare words differ by 7. So the layers learned the frequencies, and had to keep them against the weight decay.
While a model guesses uniformly, the bias's delta is each word's frequency minus a constant, which the rare words reveal. One step therefore takes the loss from 7.6 to 5.3.
The rule needs a vector whose deltas sum to 0 and whose peak is 64 times the mean frequency, so it leaves the synthetic presets alone.
It overshoots if a few classes are very frequent and all others equally frequent. On a linear classifier of 1,000 classes, one of which has 3% or 10% of the examples, that delayed the loss by under a round, and cost no accuracy at round 20 (one pooled run each).
Discarding the momentum or the statistics after this step changed -0.1 to +0.13.

In complete rounds the second loss was still 7.2. A copy's grid is three times the last step, so the devices trained biases of 0, 3.3 and 9.8. A zero vector's first step now leaves its grid fine.

## The slow start was the test for chance level

A random model of 2,000 words makes about three correct guesses in the reports of a virtual round. With none, the model counted as untrained but began at the safe rate of 0.015, and the transformer had 0.5% at round 5.
In one LSTM run, too few guesses missed the test altogether. Its values then had to [earn their steps](value-evidence.md), and it was 0.7 behind at round 10.
Any accuracy below chance level now counts if the loss exceeds 3.9 and no matrix looks trained.

Exactly 0 is an exception, because an app can report that for a regression model. Trained linear models with a squared error of 4.9 then started fast, which multiplied their excess error by 5 to 60.
So 0 counts only if the loss is that of a guess among as many classes as the longest axis of a matrix with 8 or more columns. A wide regression model whose loss matches that by chance, and whose columns are uncorrelated, is still mistaken.

## What did not help

**The search.** About 1,200 pooled runs moved 88 settings on four models. They included schedules of 14 settings over the first rounds, gains along the momentum and the parameters, steps by magnitude, and three other weight decays.
The optimum is flat. The synthetic model wants a higher rate and less decay, and the LSTM a lower rate. The compromise gains about half a round, so no constant changed.

**Weights.** The weights leave an effective 23,000 of a short round's 64,000 examples. We expected flatter ones to win early. They lose, with the recorded examples of complete rounds, on four seeds:

| Weights | Effective examples | Rounds 16, 20 and 24 |
|---|---|---|
| **Today's** | 23,000 | 54.88 |
| Equal | 59,000 | 53.71 |
| The root of today's times the batch size | 51,000 | 54.56 |
| That until round 6, and stronger than today's from round 14 | | 54.58 |
| Today's times the batch size | | 54.89 |
| A limit of 12, with the root of the batch size | | 54.65 |

A slow dialect has a tenth of a fast one's examples, and only more examples help it. On the LSTM, 77,000 effective examples instead of 29,000 gained 0.04 at round 10, in one complete run.

## Result

Complete rounds, test users, 1 s between rounds, and seeds 21 to 23, which chose nothing. Both arms have the corrected test for chance level.
A cell has the rounds at which the mean of three versions reaches the target, and the mean seconds and phone GB.

| | Synthetic (55.27) | LSTM (15.44) | Transformer (15.36) |
|---|---|---|---|
| Before | 29.0, 30.5, 27.4; 183 s, 272 GB | 24.0, 24.5, 23.9; 162 s, 225 GB | 41.6, 41.9 |
| **After** | 27.5, 28.1, 23.1; 164 s, 246 GB | 22.5, 22.1, 21.9; 143 s, 207 GB | **Over 42**, 38.8 |

**The transformer's gain at its target is not shown.** It is 0.25 ahead at round 20, which is two rounds, but only 0.04 at round 40. Its first seed had 15.27 when the run ended, against about 15.4.
The rules are the default because they lose nothing there on average, and gain on the other three models.
[A later comparison with d4def0b](real-text-targets.md) has a committed command, and does not show that gain either.

**The goal of 20 rounds is missed.** `tiers-0-lstm` ends at 49.92 after 180 rounds, against 49.84, so [it still misses its limit](bugs/deep-model-misses-accuracy-limit.md).
On separate machines the 8 MB preset needed 16 rounds instead of 20, with other changes too, and the 8 MB LSTM [missed its target](time-breakdown.md).

## The remaining rounds

The oracle has exact copies and 393,216 balanced examples per round, which is twice what the synthetic cohort's finishers hold. The pooled rows use validation users and the targets 55.87, 15.5 and 15.4, with one to four seeds.

| Rounds to target | Synthetic | LSTM | Transformer |
|---|---|---|---|
| The oracle | 17.1 | 11.8 | 15.0 |
| 24,576 pooled examples, and coarse copies | 25.6 | 17.6 | 30.0 |
| Complete rounds | 26.2 | 22.2 | about 42 |

An earlier oracle with a million examples and an optimizer tuned for it needed 14 synthetic rounds. **Few examples cost the most:** 8, 6 and 15 rounds. Yet the finishers hold three times what an early round trains.
Sampled uploads cost the LSTM 0.35 points at round 10 on two seeds, and coarse copies 0.3 on one. Each is about two rounds.

Two levers were not built, since both change the clients. An invited device could compute gradients on its preview while it waits, and correct them with one batch in the round.
And a sample's bytes could favor the dense layers, whose rows are all needed, over a vocabulary.
