# The default optimizer amplified the devices' weight decay where it could not recognize it

Status: fixed

A developer (a model) found this while testing [the bounds on steps](optimizer-damages-pretrained-model.md) on other layouts.
In a 300 × 4 table with int8 uploads, a decay of 0.004% per round changed the unused rows by 5.3% in 30 rounds, where the devices' own decay totals 0.12%.

Decay was recognized by rows and columns of at least 8 values, or by one factor within 10%. Quantization hides that factor if used and unused values share a block,
and an unused slice of a tensor with three axes need not be a row or a column. Accepting shorter rows failed, because real gradients were taken for decay.

Such tensors now have a test over all their values: many shrink by one factor within a ratio of 3, and under a tenth as many grow by it. A gradient has no such asymmetry.
It costs them a few passes and a sort of at most 65,536 values per round. A trained value that happens to shrink by that factor is not amplified in that round.

`test_weight_decay_on_devices_is_not_amplified` in `tests/unit/core/optimizers/test_step_bounds.py` shows it in its last three layouts.
