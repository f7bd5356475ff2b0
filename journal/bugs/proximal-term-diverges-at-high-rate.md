# The proximal term diverged at a rate that only clipping kept stable

Status: fixed

A tester (a model) found this before the [new term](../proximal-term.md) was released. Clipping no longer limits the term, so with `lr × proximal_mu` above 2 each step multiplied the distance from the download.
At a rate of 5 and `proximal_mu` 1, eight clipped steps gave a delta of norm 17,314, where d4def0b gave 2.2.

The factor is now at most 1, which returns a parameter to its base. With `proximal_mu` 0, an optimizer without a rate is no longer refused.

Test: `test_term_does_not_diverge_at_a_rate_that_only_clipping_keeps_stable` in `tests/unit/client/test_client_proximal.py`.
