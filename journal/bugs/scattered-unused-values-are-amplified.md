# The default optimizer amplifies the penalty of unused values that no fit recognizes

Status: open

The [fit of the devices' penalty](../device-penalties.md) missed unused values that are scattered through a wide matrix, and those of a vector or narrow table that has few:
under 8 always, and up to about 15% sometimes. They shrank by up to 10 × √(update count) times their penalty, as in format 5.

A tester (a model) measured the harm on a pretrained logistic regression with a 64 × 32 table of feature crosses, 30% or 78% of them unused, in single runs of 80 rounds with pooled gradients.

| Updates | L2 penalty per round | The unused weights' change | Loss of accuracy on their features |
|---|---|---|---|
| 20 | 4e-6 or 4e-5 | 0.3% or 9% | At most 0.1 points |
| 3,000 | 4e-6 | 9 to 10% | At most 0.1 |
| 3,000 | 1.2e-5 | 32 to 34% | 0.2 |
| 3,000 | 4e-5 | 69 to 88% | 3 to 21 (format 5: 4 to 12) |

In the last row the penalty of a large weight exceeds the typical gradient, which [lifted even that bound](scattered-unused-values-are-erased.md). [It no longer does](../biased-deltas.md#scattered-unused-values): a similar table now loses 1 point, and 3 in format 5.
Few unused values of a vector changed by up to 26% in 100 rounds, which cost no accuracy. Unused embeddings, input features and output classes fill whole slices, and are not affected.

Centralized training with the same penalty [loses 23 points](../penalized-fine-tuning.md) on such features, so the amplification only reaches that result early.

Such a value kept the step bound. But with 3,000 updates it still moved by about 300 times its penalty: by 48 to 52% in 40 rounds, for a penalty worth 0.16%.

**What was tried.** Every delta of a value without evidence of data was applied unamplified. Unused values then moved by exactly their penalty, except in the last row, and four small networks lost 0 to 2.4 points.
But a trained value with a small, steady gradient toward 0 then stalls, also without any penalty: `test_lasting_rise_of_the_reported_loss_does_not_stall_training` kept an error of 0.24 (limit 0.15).

**Partial fix.** Such a delta is unamplified [only while it is within the measured noise, or shares a penalty](../value-evidence.md). That covers every row of the table above.

**A regression in that fix.** If under 2% of a tensor was unused and the penalty was about as large as the typical gradient, neither held. A large unused weight shrank by more than the growing deltas' RMS,
which lifted its bound for good. Such a shrinkage now [lifts it for one round only](../value-evidence.md#a-shrinkage-is-evidence-for-one-round).
A cell is the unused weights' change in multiples of their penalty, in d4def0b, with that regression, and now. It is one run of `train_feature_weights` with 3,000 updates and 2,048 values. At 4e-5, a multiple of 529 is 85% of the weights.

| L2 penalty per round | 2 unused | 5 | 10 | 20 | 30 |
|---|---|---|---|---|---|
| 2.5e-5 | 153, 1, 1 | 205, 11, 1 | 287, 241, 74 | 280, 53, 15 | 264, 1, 1 |
| 4e-5 | 214, 136, 138 | 205, 189, 83 | 232, 543, 144 | 244, 529, 162 | 244, 561, 1 |
| 8e-5 | 130, 131, 128 | 104, 126, 115 | 186, 211, 179 | 188, 238, 232 | 171, 233, 81 |

**The limit.** If too few values share a penalty to be recognized, and it exceeds the noise, it is amplified like a gradient of its size. That is by at most 10 × √(update count) while it is below the largest RMS of the tensor's growing deltas, and more while it is above.
No sum can tell such a value from a trained one whose optimum is 0, and the devices' objective has its minimum there too.

So d4def0b, which trains every value slowly, sometimes keeps more. Over the table and three more seeds the mean multiple is 113 against its 210, but 14 of those 60 cells are higher, by up to 1.9 times.
At a hundredth of the device rate and penalty, 10 or 20 unused values lose 8% where d4def0b loses 0.5%. The trained values' error then falls by 12% instead of 1%.

**Tests,** in `tests/unit/core/optimizers/test_device_penalties.py`: `test_penalty_that_exceeds_the_noise_among_many_gradients_keeps_the_step_bound` and `test_single_unused_value_is_bounded_once_its_penalty_is_below_the_typical_gradient`.
`test_penalty_that_exceeds_the_noise_among_many_gradients_is_not_amplified` requires at most 3 times the penalty, and is an expected failure.
