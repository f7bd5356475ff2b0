# A pretrained model learned too slowly with a low rate on the devices

Status: fixed

The generality benchmark found this regression of [the step bounds](optimizer-damages-pretrained-model.md). With seed 8821, `pretrained-3-transformer` was 4 points behind centralized training after 180 rounds.

**Cause.** The bound was a fixed multiple of the mean delta, which is proportional to the devices' rate. It held the optimizer's rate near 0.1, where a paired run without it reached 0.48.

**Fix.** A value's amplification may also be 3 times that of the whole model in the previous step. So the rate control sets the size of a step, and the bound keeps its values in proportion.
A value with a fitted weight decay, or a delta under 3 times its tensor's decay, keeps the fixed bound.

| Accuracy, one run each | Round 30 | Round 60 | Round 180 |
|---|---|---|---|
| The fixed bound | 39.1 | 42.5 | 49.4 |
| **A ratio of 3** | 42.7 | 48.6 | 52.5 |
| A ratio of 6 | 43.1 | 49.7 | 52.7 |
| No bounds | 43.4 | 51.0 | |

Centralized training reaches 53.4.

**Failed attempts.** A ratio of 6 let noise change a pretrained layer by 6.8%, where its test allows 5%. Keeping the fixed bound in the whole of a decayed table made a tagger's
output layer learn in place of its embeddings, and its accuracy on unused words fell to 18%. It was 54% with the fixed bound, and is now 75%.
Keeping it only for fitted values amplified the part of Adam's L2 penalty that the fit misses.

**Cost.** Such a job is still slower than in 0.5.0 during its first rounds. A decay that no fit finds can be amplified more while the model takes large steps.

**Tests.** `test_low_rate_on_devices_does_not_stall_a_pretrained_job` in `tests/unit/test_untrained_start.py`, and `test_decay_of_unused_rows_does_not_slow_the_used_ones` in `tests/unit/test_step_bounds.py`.
The tests that a pretrained job has the bounds had asserted this slowness. They now assert that values which devices hardly change move under 3% as far as the others: 0.5% with the bounds, and 94% without.
