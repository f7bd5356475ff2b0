# The gradients of rare words were taken for weight decay, and Adam's L2 penalty was not

Status: fixed

An independent tester (a model) found both in [the bounds on steps](optimizer-damages-pretrained-model.md). With `AdamW(weight_decay=0.1)`, a tagger whose words are each on 6% of the devices
reached 13% instead of 95%, which was a regression. With `Adam(weight_decay=1e-4)`, unused pretrained rows kept 15% of their norm instead of 96%.

A row that was mostly decay lost its whole delta to the unamplified part, although every device decays a row and few train it. Now only the fitted decay is separated, and the remainder is optimized.
Adam turns an L2 penalty into steps of one size, which are not parallel to the row. A tensor with 2 or more axes is now also fitted by its signs, and the better fit is used.
A first fit included the values near 0, whose signs differ in the devices' quantized copy. Its error was amplified, and the rows kept 58%.

The second fit costs several passes over each matrix per round.

`test_rows_whose_gradient_is_below_their_decay_are_learned` and `test_l2_penalty_that_adam_normalizes_is_not_amplified` in `tests/unit/core/optimizers/test_step_bounds.py` show them.
