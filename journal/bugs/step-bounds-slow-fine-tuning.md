# A pretrained model learns too slowly with a low rate on the devices

Status: fixed

**Fix.** Format 6 [lifts the bound where a step was measured to be too short](../measured-step-bounds.md). `test_low_rate_on_devices_does_not_stall_a_pretrained_job` in `tests/unit/core/optimizers/test_low_device_rate.py` passes with its unchanged limit.

The rest describes format 5.

The generality benchmark found this regression of [the step bounds](optimizer-damages-pretrained-model.md). With seed 8821, `pretrained-3-transformer` was 4 points behind centralized training after 180 rounds.

**Cause.** The bound was a fixed multiple of the mean delta, which is proportional to the devices' rate. It held the optimizer's rate near 0.1, where a paired run without it reached 0.48.

**Attempt, in 3d11467.** A value's amplification may also be 3 times that of the whole model in the previous step. So the rate control sets the size of a step, and the bound keeps its values in proportion.
A value with a fitted weight decay, or a delta under 3 times its tensor's decay, keeps the fixed bound.

| Accuracy, one run each | Round 30 | Round 60 | Round 180 |
|---|---|---|---|
| The fixed bound | 39.1 | 42.5 | 49.4 |
| **A ratio of 3** | 42.7 | 48.6 | 52.5 |
| A ratio of 6 | 43.1 | 49.7 | 52.7 |
| No bounds | 43.4 | 51.0 | |

Centralized training reaches 53.4.

**Variants.** A ratio of 6 let noise change a pretrained layer by 6.8%, where its test allows 5%. Keeping the fixed bound in the whole of a decayed table made a tagger's
output layer learn in place of its embeddings, and its accuracy on unused words fell to 18%. It was 54% with the fixed bound, and 75% with the attempt.
Keeping it only for fitted values amplified the part of Adam's L2 penalty that the fit misses.

**Why it was undone.** An independent tester (a model) gave a pretrained logistic regression an L1 penalty, which should shrink unused weights by 0.1% in 50 rounds.
They kept 6.6% of their norm, and the accuracy on their words fell from 100% to 52%. No decay is fitted for vectors, and the bound could triple in each round.

**A second attempt** widened the bound by at most half, without compounding, and cut the gap to 2.12 in one run. Noise then changed a pretrained layer by 4.7% instead of 3.1%. It had no independent test, and is not kept.
