# An unused value is told from a trained one by the noise of the others

## Problem

[Unused values that fill no slice](bugs/scattered-unused-values-are-amplified.md) moved by about 300 times their penalty with 3,000 updates.
Leaving every value without evidence of data unamplified had stalled the trained values that shrink steadily.

## Rule

`core/optimizers/evidence.py`. A value has evidence if it has grown, or [now shrinks](#a-shrinkage-is-evidence-for-one-round) by more than the largest RMS of its tensor's growing deltas. Without it, a delta is applied as it is in two cases:

1. **It is within the noise,** which is 1.48 times the median of the round's growing deltas. A trained value that small soon grows by chance. The limit falls as the other values converge, which releases a steady gradient.
   That covers any number of unused values, and deltas that upload rounding has blurred beyond any fit.
2. **It shares a penalty** with at least two other values without evidence. Such a penalty is above the noise, so rounding leaves its cluster sharp. Values with evidence are no longer in the way, and a match by chance costs one round.

A job that starts at chance level takes the same steps as before.

## Options

A second sum was the first idea, and was rejected by reasoning:

| Measurement | Why not |
|---|---|
| The variance between devices | A penalty grows with the device's step count, and int4 rounds it to 0 or a whole unit, so an unused value has a variance too. It doubles the additions and the checkpoints, and a secure job has none. |
| Two half-sums, by a bit of the pseudonym | Exact and independent of the order, with the same costs. Two consecutive rounds already are two independent samples. |
| One bit per value: some device made it grow | One faulty device sets every bit, and devices that agree set none. |
| The difference of two consecutive rounds | It needs one more model size of state, and the ratio of the rounds' step counts, which a single value cannot give. |

The built variants ran 200 drawn cases of `train_table` in `test_device_penalties.py`, with pretrained weights, six scattered layouts, every encoding, and 20 or 3,000 updates.
A case fails above 3 times its penalty, or if the used values keep 0.6 of their error. The last column is the loss after 60 rounds of a 64 × 32 table with Zipf frequencies and no penalty, which shows stalled values.

| Noise limit, in medians | Values that must share a penalty | Failed | Loss |
|---|---|---|---|
| 0 | 8 | | 0.5716 |
| 1 | 8 | 15 | 0.5717 |
| 2 | 8 | 9 | |
| 3 | 8 | | 0.5763 |
| 2 | 3 | 7 | 0.5753 |
| 2 | 3, with the growing values in the fit | 2 | 0.5765 |
| **1.48** | **The same** | **4** | **0.5734** |

- Wrong guess: that the fit needs only the values without evidence. All of those shrink, so the equal deltas of Adam looked like an L1 penalty, and four cases stalled. With the growing values, the fit sees that as many go the other way.
- The limit of 2 gave 0.1503 in `test_lasting_rise_of_the_reported_loss_does_not_stall_training` (limit 0.15). Over 12 seeds its mean was 0.138, against 0.137 before and 0.134 with 1.48.
- With 78% of a table unused, its rows' fits were slightly off, and their remainder was amplified to 3.7 times the penalty. The shared penalty now replaces a slice's fit where it is closer. The table above predates that.

## A shrinkage is evidence for one round

A large shrinkage first counted for good, which [erased 10 to 30 unused values faster than d4def0b](bugs/scattered-unused-values-are-amplified.md). Three things changed:

1. It lifts the step bound only in its own round, and the value stays in the fit until it has grown.
2. The fit takes only about as many growing values as candidates. All of them together hid any cluster of under about 25.
3. A second bit records a large shrinkage in a round in which other values shared a different penalty. Such a value is trained, and is amplified within the bound even when it later matches the penalty.

The second column is the multiple of the penalty for 10, 20 and 30 unused values at 4e-5, on one seed. The third is the largest at that penalty on three other seeds, with 2 to 30 unused values.

| Rule | One seed | Largest | Failure |
|---|---|---|---|
| d4def0b | 232, 244, 244 | 342 | |
| A large shrinkage counts for good | 543, 529, 561 | | |
| Only growth counts | 166, 121, 1 | 247 | `test_low_device_rate.py` keeps an error of 0.79 (limit 0.7) |
| A value that has never grown is amplified at most 600 times | 150, 231, 245 | 288 | The same, with 0.72 |
| At most 1,000 times | 373, 395, 424 | 444 | At a low device rate the error falls by 6% instead of 19% |
| Item 1 | 289, 202, 1 | | `crosses` ends at an objective of 0.76 instead of 0.63 |
| Items 1 and 2 | 144, 150, 1 | 346 | The same test |
| All three, with one bit for both kinds of evidence | 144, 150, 1 | 546 | A cluster by chance frees the unused values |
| All three, with the second bit set by every large shrinkage | 331, 279, 298 | | |
| **All three** | **144, 162, 1** | **399** | |

The rules that never exceed d4def0b all fail the low-rate test, whose trained values shrink steadily, exactly as unused ones do. So no rule is best everywhere.

The choice has a cost too. On a quadratic without noise at a device rate of 1e-5, 80 rounds leave 0.45 to 0.60 of the error, against 0.32 to 0.35 before and 0.94 in d4def0b. At 1e-4 they leave 0.08 to 0.44, against 0.09 and 0.58.
With sampling noise, `train_feature_weights` learned as fast as before.

## Lengthened steps

At a low server rate, an unamplified delta is longer than the step that it replaces. In `WordTask` that helped early, and cost at most 1.2 points, with one device. A cell has the accuracy at rounds 5, 10 and 30, as the mean of four seeds, with items 1 and 2.

| Devices, and their rate | d4def0b | Without the noise limit | With it |
|---|---|---|---|
| 1, 0.3 | 47.7, 48.3, 54.0 | 47.7, 48.3, 54.0 | 48.6, 49.7, 52.8 |
| 5, 0.3 | 49.6, 56.2, 67.7 | 49.6, 56.9, 67.9 | 50.1, 57.7, 68.5 |
| 20, 1 | 51.7, 63.0, 73.2 | 51.6, 63.1, 73.3 | 53.9, 66.6, 73.2 |
| 200, 0.02 | 53.1, 62.1, 69.1 | 51.4, 65.4, 75.6 | 50.6, 66.2, 75.9 |

## What remains

- The four failed cases have difference downloads, which flip the sign of values near 0. They moved by 0.12 to 0.87 times the download's rounding error.
- A penalty above the noise that too few values share counts as a gradient, which is [a limit](bugs/scattered-unused-values-are-amplified.md).
  With 5 unused values of 64, they move by 0.99 times even a tenfold penalty. No single sum can tell such a value from a trained one.

## Changed tests

`test_sgd_devices_minimize_their_penalized_objective[crosses]` counted the penalty of unused cells, so it required that they be erased. It now compares the used cells with the same limit: 0.628 against 0.609 centrally.
The unused cells keep 89% of their norm, where their penalty alone leaves 88%. Two tests of the step bound became cases of the stricter test, whose limit is 3 times the penalty.

`test_copies_of_a_tied_embedding_stay_equal[secure]` required a correlation above 0.5 between the step and the delta, which this rule lowered from 0.82 to 0.41. With one update, the first step is 0.03 times the delta, but 48 of 128 values take their whole delta.
Each shrinking value must now equal its clipped delta or count in the correlation, whose limit is the same. So at a low rate the rule lengthens a shrinking value's step, up to that of plain averaging.
