# Coarse copies harmed models whose devices prune or normalize their weights

Status: fixed

An independent tester (a model) saw both in process, with the transfer times of an 8 MB model. They had two causes.

**Pruning.** Two of the three variants of a copy have no code for 0. Devices that reapplied their mask sent the difference as a delta, which the optimizer amplified.
A regression was published with pruned weights of RMS 0.01 to 0.04, and a loss of 0.059. A block with an exact 0 now has the same, finer grid in every variant.
The weights stay 0, and the loss is 0.021. Such a block needs up to 1.6 more bits per value. A job of format 6 keeps its copies until it is upgraded.

**Normalization.** Embeddings whose rows the devices scale to norm 1 oscillated between norms of 1.0 and 1.4, and 10 of 90 attempts were abandoned.

| Variant | Accuracy at round 80 |
|---|---|
| As it was | 22.6 |
| Plain copies | 23.5 |
| A grid of at most 0.5 or 0.25 times the tensor's RMS | 22.4, 22.5 |
| No [published average](../published-average.md) | 23.5 |
| **The penalty passes through the average** | 23.4 |

Wrong guess: that the rounding error lengthened the rows. The optimizer takes the normalization for a penalty, and added it to the published average directly.
A copy extrapolates that average's last step up to twice, so the correction counted three times, which is unstable for any penalty above 0.4 of the distance.
While the average is published, a penalty is now added to the iterate like every other change. That costs no rounds without penalties. `core/legacy/format_6.py` keeps the earlier rule.

**Tests.** `test_pruned_values_stay_zero_in_every_variant` in `tests/unit/aggregator/test_copies.py`, and `test_rows_that_devices_normalize_converge_although_copies_look_ahead` in `tests/unit/core/optimizers/test_averaging.py`.
