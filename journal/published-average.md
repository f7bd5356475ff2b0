# Publishing the average, and a second moment per value

The second moment per value [made sparse models diverge](bugs/value-powers-make-bigram-diverge.md), and was removed. Commit b5d21b1c has it.

## Problem

With short budgets, the synthetic benchmark needed 29 to 31 rounds. A prototype needed 24 with five changes at once, but did not help real text, and used `eigh` and eight more model-sized arrays.

## Each change alone

`experiments/batched_search` replaces a round by one gradient of 24,576 examples on three coarse copies. It reproduces the prototype's gain on the synthetic preset.
It was written for a GPU, but has only run on CPUs, so all samples are small. An entry is the change of validation accuracy as the mean of two seeds, and its noise is about 0.2, 0.1 and 0.1.
A round is worth about 0.22, 0.08 and 0.05 points.

| Change | Synthetic, round 25 | LSTM, round 24 | Transformer, round 32 |
|---|---|---|---|
| None (accuracy) | 55.04 | 15.76 | 15.21 |
| **Publish the average, and train the same point as before** | +0.47 | +0.12 | +0.12 |
| That, training halfway instead of at 0.65 | +0.27 | +0.12 | +0.10 |
| **A second moment per value, in layers** | +0.52 | +0.04 | 0.00 |
| The same in vocabulary matrices | -0.08 | +0.04 | -0.03 |
| Each row preconditioned by its last six differences, in layers | +0.24 | +0.01 | +0.04 |
| The same in vocabulary matrices | 0.00 | -0.07 | -0.19 |
| Eight triples of copies; exact copies | -0.24; -0.23 | +0.14; +0.12 | -0.03; +0.07 |
| No whitening of rows | -0.29 | -0.08 | -0.31 |
| A rate of 0.75 instead of 1.1 | +0.08 | +0.07 | +0.05 |
| A row's power averaged with 0.8 instead of 0.25 | -0.13 | -0.29 | -0.18 |
| The whole prototype | +1.41 | 0.00 | -0.11 |

So the prototype failed on real text because it dropped the rows' whitening and applied the history to the vocabulary. With both undone, three seeds gave:

| Recipe | Synthetic, rounds 17 to 23 | LSTM, 18 to 22 | Transformer, 22 to 26 | `slow-text-1-lstm`, round 60 |
|---|---|---|---|---|
| None | 53.65 | 15.48 | 14.79 | 48.3 |
| The average | 54.06 | 15.55 | 14.81 | 47.6 |
| **And the second moment** | 54.42 | 15.51 | 14.91 | 48.1 |
| And six constants from the prototype and a search of 80 runs | 54.53 | 15.52 | 14.94 | 47.8 |
| And less weight decay at high rates | 54.56 | 15.49 | 14.94 | 47.1 |
| And a history of four differences in layers | 54.63 | 15.47 | 14.92 | 47.7 |
| Instead of that, a rate of 0.87 over 48 rounds | 54.48 | 15.49 | 14.95 | 47.9 |

Only the first two changes were built, as `accelerated_optimizer`, and no constant changed. The history would add four model sizes to the state, and eight triples would multiply the derived files by eight.
On the 8 MB LSTM (one seed, round 30), no change had 15.57, the recipe 15.68, a rate of 0.7 15.65 and a five times larger row epsilon 15.55.
The deflation of wide layers was not built: it had saved 2 of 16 rounds on the 8 MB preset, but nothing on that LSTM.

## Design

If a version is the average, then the iterate is that version plus a known multiple of its last step. So a coarse copy can be of the trained point with no new blob: it extrapolates by `copy_lookahead` steps, which grows from 0 to 2.
A plain copy cannot, so the round's plan has `publishes_average` only if its copies are coarse and three quarters of its members can prefetch. Evaluations, the guard's paired scores and releases use the version itself.

The average's step is smaller than the trained point's, by a measured factor of 1.15 at round 6 and 1.27 at round 24. The grids widen by a quarter per unit of lookahead.
With 0.4 per unit, the difference from a near preview had 1.10 to 1.22 bits per value, against 1.17 to 1.21 before.

The second moment slowed ten tests of fine-tuning, in which a few values must move far: one kept an error of 0.44 (limit 0.15). Wrong guess: that decorrelation leaked the step into unused values; zeroing those changed nothing.
It therefore applies only after a start at chance level, and its damping grows as the updates get few. It adds up to one model size to the state.

## Complete rounds

In process, with test users, a gap of 1 s, the short budgets of commit fd845bec and seeds 11 to 15, which chose nothing. An entry is the round from which the target is kept; runs ended 1 to 10 rounds later.
The draft widened its grids by 0.4 per unit and had a constant damping.

| | Synthetic (55.27) | LSTM (15.44) | Transformer (15.36) |
|---|---|---|---|
| Off | 29, 31, 30, 28, 29 | 22, 25, 25, 24 | 46, 45 |
| The average alone, seed 11 | 28 | 26 | |
| The draft, from seed 11 | 24, 26, 26 | 22, 25 | 45 |
| The draft, with today's grids and the weight decay applied to the trained point | 23, over 27, 26 | 23, 24, 23 | 44 |
| **On** | 28, 26, 26 (seeds 12, 14, 15) | 23, 24 (seeds 13, 14) | 39 (seed 12) |

On those three synthetic seeds the setting takes 174 s and 277 GB instead of 194 s and 306 GB.

After 180 rounds with the setting, nine generated cases (eight of seed 6173, and `tiers-0-lstm` of 8821) ended between 0.25 below and 0.10 above [format 6's table](format-6-generality.tsv), whose budgets were longer.
The worst, `slow-text-3-bilinear`, is 0.54 below d4def0b; no paired run separated the setting from the budgets.

## Why it was off

It became the default [together with three other changes](random-start.md), and the setting was removed.

A default must gain on both real-text models. The transformer gained 1 to 6 rounds, but the LSTM's mean over four seeds is 23.5 rounds against 24.0, which is noise.
The LSTM is 0.1 to 0.5 points ahead at round 15 and level from round 20. The likely cause is that the budget grows from version 12: with less noise to remove, the average's lag costs what it gains.

Real text seems limited by its examples and not by the optimizer. None of the single changes above gained more than 0.15 points on it, and twenty rounds hold about a sixth of the corpus, where one centralized epoch scores only 16.5.
More effective examples per second are the lever to try next. The transformer's complete rounds also start slowly (1.8% at round 5 for seed 11, against 10% with pooled gradients), for an unknown reason.
