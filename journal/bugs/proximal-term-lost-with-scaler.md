# The proximal term was lost under a `GradScaler` with clipping

Status: fixed

An independent tester (a model) found it. A hook inferred the scale from the gradient's change before the step, which worked only for an exact power of two. Clipping gives another ratio.

Nothing on a gradient tells scaling from clipping, so the adapter now wraps `GradScaler.unscale_` and restores the term there, for any scale.

The term also made a sparse gradient dense, which `SparseAdam` refuses. That optimizer now gets a sparse one again.

[A later design](../proximal-term.md) replaced this fix. Test: `test_term_counts_once_per_step` in `tests/unit/client/test_client_proximal.py`.
