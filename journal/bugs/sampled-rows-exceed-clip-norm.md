# Sampled rows can add five times the clip norm

Status: limit

A comparison of the documents found it: the threat model says that no device exceeds the clip norm. A sample is clipped by the estimated
norm of its whole delta, and by default to at most 5 times the clip norm.

An unbiased sample of a fraction f of equal rows has 1 / sqrt(f) times their norm, and a server cannot tell it from a forged one. Clipping it to the
clip norm would give the slowest honest devices a quarter of their weight, which is the bias that the weights exist to remove. So the bound
cannot hold together with sampling. Private and secure jobs sample no rows.

The [threat model](../../docs/security.md#threat-model) now gives the true bound, 1.25 / sqrt(`min_row_fraction`) times the clip norm.
The test is `test_sampled_rows_stay_within_their_multiple_of_the_clip_norm` in `tests/unit/core/privacy/test_privacy_limits.py`.

`test_sampled_rows_stay_within_the_clip_norm` beside it requires the clip norm itself, and is an expected failure.
