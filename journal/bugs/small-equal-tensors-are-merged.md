# A secure job tied two layers that started equal and had small deltas

Status: fixed

An independent tester (a model) trained two 256 x 256 matrices from 0 under `adam`, with independent deltas of 1.1e-5 of another tensor's. Every version had them identical and nonzero.

[Small deltas keep their sums](secure-noise-filter-freezes-small-deltas.md) although each value is within the rounding error, but the test for
[a shared layer](shared-layers-diverge.md) still compared two sums value by value.

The norm of their difference must now be within that of the errors too. The cost is one more pass over two tensors that pass the first test.

The tests are the last two in `tests/unit/core/secure/test_secure_noise.py`.
