# One large norm disabled the retry of a secure job's clip norm

Status: fixed

An independent tester (a model) gave one of 40 devices 40 times the others' norm. A job of plain averaging stayed blocked for its rounding error.
[The retry](secure-clip-norm-is-mispredicted.md) tried only 32 times the largest norm, and a clipped round without a retry was published.

The retry now halves that margin until the sum is resolved. It never clips the largest norm, because the two sums would then differ in that update.
If no such clip norm exists, a clipped round is abandoned too, and the job is blocked with the settings to lower. That is the cost.
The tester's second case, a rise of all norms, [has its own entry](lowered-clip-norm-shortens-secure-step.md).

The test is `test_retry_resolves_updates_with_one_large_norm` in `tests/unit/core/aggregation/test_sum_precision.py`.
