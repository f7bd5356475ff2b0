# A gradient that the app computes from `.grad` and assigns got the proximal term again

Status: fixed

A developer (a model) left this part of [the fix for replaced gradients](replaced-gradient-multiplies-proximal-term.md).
A loop that accumulates with `p.grad = p.grad + g` and calls `add_proximal_gradient` for each batch gets the term once per batch. `backward`, `p.grad += g`, or one call before the step avoid it.

No test of values can fix it, because that sum can equal a new gradient, which needs the term. Only an equal copy and the batches' mean, `p.grad = p.grad / n`, are recognized.
That mean divided the term by `n`, and now keeps its size.

An attempt made `.grad` a tensor subclass that marked the results of arithmetic. It fixed that loop, and was undone because it broke working programs:
a compiled update or `clip_grad_norm_` raised an error, and a clone that was overwritten with a new gradient lost the term. It also missed `p.grad.data + g` and sums in NumPy.

The term [no longer enters `.grad`](../proximal-term.md).

Test: `test_term_counts_once_in_an_assigned_gradient` in `tests/unit/client/test_client_proximal.py`.
