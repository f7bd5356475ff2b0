# A secure job cannot tell very small deltas from unchanged values

Status: open

An independent tester (a model) saw, in process, that the fix of [optimizer-amplifies-secure-rounding](optimizer-amplifies-secure-rounding.md) froze a tensor
whose deltas were 1e-5 of the largest under `adam`. It set every value to 0 that was within about 7 standard deviations of the rounding error.
`average`, plain jobs and private jobs are not affected.

It is fixed in part. A value of a trained tensor now keeps its sum if the small values of both its row and its column have more energy than rounding errors can have
(`core/aggregation/secure_noise.py`). The rounding errors of an unused row or column pass that test with a probability below 3e-9.
With 24 devices, these shares of a tensor's used values took no step in one round:

| Shape | Deltas over the largest | Per value | Per row and column |
|---|---|---|---|
| 256 x 256 | 1e-4 | 19% | 5% |
| 256 x 256 | 1e-5 | 91% | 0% |
| 256 x 32 | 1e-4 | 29% | 19% |
| 256 x 32 | 1e-5 | 98% | 54% |

Two cases remain, both only for deltas of about the size of the rounding error:

- Vectors, narrow matrices and a few rows of a large matrix still freeze, because they have too few values for the test.
- Constant values that are scattered among such deltas, as under a pruning mask, keep the error, which the optimizer amplifies as in 0.5.0. This is the cost of the partial fix, with a few more passes over the sum.

One sum cannot show whether a single value is 0 or below its error, so no threshold removes both cases. A test per tensor would erase the unused rows of such a tensor.

Two more fixes were implemented, measured in process with 24 devices, and removed. The first gave each small trained tensor a factor in `tensor_scales`, which all three clients apply.
The factor raised the previous round's RMS toward 1/64 of the largest tensor's. The second used 32 bits in every round.

| Deltas of 1e-5 of the largest, 3 rounds | Unchanged | Factor up to 16 | Up to 1,024 | 32 bits |
|---|---|---|---|---|
| Frozen values of a vector | 99% | 20% | 0% | 80% |
| Moved constants of a masked matrix | 100% | 100% | 100% | 100% |
| The tensor's deltas then become ordinary on all devices | Full step | Every tensor gets a ninth of it | All updates are rejected | Full step |
| The same on one device | Full step | That tensor gets a ninth of it | Its update is rejected | Full step |

A factor counts in the norm, so it clips or rejects honest updates when a tensor starts to train, which is worse than this bug. Outside the norm, it would let the sum overflow.
A first round has no factors at all. With 32 bits, the bound on the error of the devices' float32 rotation takes the place of the rounding error.

This is the resolution of the words, and [the manual](../../docs/architecture.md#the-secure-rule) states it. It had said that losses begin at 1e-4, which understated them.
With 24 devices and three rounds of `adam`, these shares of the used values never moved:

| Deltas over the largest | 1e-2 | 1e-3 | 1e-4 | 1e-5 |
|---|---|---|---|---|
| Vector of 256 | 0% | 3.0% | 32% | 99% |
| Masked matrix of 256 x 256 | 0.1% | 1.8% | 18% | 0% |
| Its constants that moved | 0% | 0% | 1.7% | 100% |

Tests, in `tests/unit/core/secure/test_secure_noise.py`: `test_tensor_with_small_deltas_follows_a_plain_job` and `test_share_of_lost_or_moved_values_is_bounded_by_the_size_of_the_deltas`.

`test_small_deltas_are_distinguished_from_zeros` is an expected failure. Wider words with a float64 rotation, which need new clients, and a test over several rounds' sums are untried.
