# A private job at the full rate publishes an average of its iterates

## Problem

With `fine_tune = false`, a converged private job [stayed up to 3 points below its best accuracy](bugs/private-job-at-full-rate-stays-below-its-best-accuracy.md) until its rate decayed.
Every rule that lowered the rate after a restart cost a noisy job 2 to 20 points.

## Options

A version is `fraction` a moving average, whose weight is `order / (order - 1 + round)` down to a floor. The fraction rises from 0 between two rounds.
"Small" is the bug's test with other seeds: the largest dip after a rollback at round 60, and the distance to the best accuracy at round 100, both limited to 1.
"Noisy" is one run of a 32,000-parameter bigram model with noise of 0.1 per value on a mean of norm 1.

| Fraction, order, floor | Rises in rounds | Small: seeds within both limits | Noisy: rounds 30, 100, 200 |
|---|---|---|---|
| No average | | 0 of 6 | 28.7, 39.5, 41.7 |
| 0.65, 6, 0.08, as in `adaptive` | At once | 1 of 3 | 25.4, 38.5, 42.1 |
| 0.95, 6, 0.08 | At once | 0 of 3, and 5 to 10 points behind | 24.9, 32.3, 35.1 |
| 0.85, 3, 0.02 | At once | 3 of 3 | 25.0, 34.0, 39.5 |
| 0.9, 3, 0.02 | 20 to 100 | 4 of 6 | 28.4, 39.5, 41.9 |
| 0.85, 3, 0.02 | 30 to 50 | 2 of 6 | 28.7, 38.9, 41.8 |
| 0.85, 2, 0.01 | 20 to 40 | 7 of 10 | 27.9, 37.4, 40.8 |
| 0.88, 2.5, 0.02 | 10 to 30 | 7 of 10 | 25.8, 35.5, 40.7 |
| **0.88, 2.5, 0.02** | **20 to 40** | **7 of 10** | **27.9, 37.6, 41.0** |

- Devices train the average, so it delays the feedback. A high fraction with a short average oscillates.
- Averaging from the first round slows the start: with a fifth of the noise, 32.7 against 39.3 at round 30.
- The chosen row is within 1 of the best accuracy on all ten seeds, where no average was on two of six. Three seeds dip by 1.6 to 1.9, against up to 3.0 without it.
  The dip is a maximum over 40 versions of a model with near ties, and no setting that kept the noisy job within 2 points met its limit on every seed.
- The test's own seed was one of the ten, so it is no independent evidence.

## Cost

The noisy model loses 1.9 points at round 100 and 0.7 at round 200. With a fifth of its noise or less, it gains 0 to 0.3 at those rounds.
Two generated cases of seed 2 with 6,000 invited, epsilon 5 and 200 rounds (`experiments.private_safety`, one run each) went from 52.21 to 52.24, and from 57.53 to 57.36.

The average reads only noised releases, so it costs no privacy. A tensor whose rate is controlled is not averaged, because its steps are already small.
The state of format 5 needs no conversion: an absent lag is 0.
