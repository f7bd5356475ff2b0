# The proximal term counted twice after a skipped step

Status: fixed

An independent tester (a model) found it. With `unscale_` before `add_proximal_gradient` and `zero_grad(set_to_none=False)`, the step after one that `GradScaler` skipped had twice the term.

A skipped step runs no optimizer hook, so its addition stayed recorded, and the next `unscale_` restored it. `GradScaler.update` now discards the additions of the optimizers that the scaler has unscaled.

[A later design](../proximal-term.md) replaced this fix. Test: `test_skipped_step_has_no_term` in `tests/unit/client/test_client_proximal.py`.
