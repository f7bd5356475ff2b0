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

**What is open.** If under 2% of a tensor is unused and the penalty is about as large as the typical gradient, neither holds. With 10 to 30 unused values of 2,048, the result is then worse than in d4def0b.
A cell is the unused weights' change in multiples of their penalty, in d4def0b and now, from one run of `train_feature_weights` with 3,000 updates. At 4e-5, a multiple of 529 is 85% of the weights.

| L2 penalty per round | 2 unused | 5 | 10 | 20 | 30 | 45 |
|---|---|---|---|---|---|---|
| 2.5e-5 | 153, 1 | 205, 11 | 287, 241 | 280, 53 | 264, 1 | 259, 1 |
| 4e-5 | 214, 136 | 205, 189 | 232, **543** | 244, **529** | 244, **561** | 235, 1 |
| 8e-5 | 130, 131 | 104, 126 | 186, 211 | 188, 238 | 171, 233 | 169, 1 |

The bold cells exceed the step bound, which allows 367. A large unused weight shrinks by more than the growing deltas' RMS, which counts as evidence of data for good, and lifts its bound.
A second bit per value, by which a shared penalty revokes that evidence later, gave 464, 153 and 1 for them. It did not help fewer values, and was not kept, since no pretrained model had run with it.

**Tests,** in `tests/unit/core/optimizers/test_device_penalties.py`: `test_penalty_that_exceeds_the_noise_among_many_gradients_is_not_amplified` is the expected failure, and its neighbors cover the fixed cases.
