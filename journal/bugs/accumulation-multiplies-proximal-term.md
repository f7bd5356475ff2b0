# Gradient accumulation multiplied the proximal term

Status: fixed

An independent tester (a model) found it. With `add_proximal_gradient` after each of 4 batches, the term counted once under an enabled `GradScaler`, and 4 times otherwise.

Only the restoration after unscaling reduced the additions to one. Now a call does not add a term that the gradient contains from the previous call, so clipping also sees it once. A hook on each parameter detects a `zero_grad(set_to_none=False)` without a step. Kotlin and JavaScript have no such function.

Cost: a comparison of the terms and a test for a zero gradient per accumulated batch. A loop without a scaler that divides `proximal_mu` by its batch count must pass the whole value.

Test: `tests/unit/client/test_client_proximal.py`.
