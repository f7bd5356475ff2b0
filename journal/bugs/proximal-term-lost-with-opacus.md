# An optimizer that rebuilds `.grad` dropped the proximal term

Status: fixed

Opacus's `DPOptimizer` computes `.grad` from per-example gradients in its `step`, so the term that `add_proximal_gradient` had added was lost without an error.
The term is now [applied after the step](../proximal-term.md).

Test: `test_term_counts_once_if_a_wrapping_optimizer_rebuilds_the_gradient` in `tests/unit/client/test_client_proximal.py`.
