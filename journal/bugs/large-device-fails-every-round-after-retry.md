# After a retry, one device with large norms failed every other sum of a secure job

Status: fixed

An independent tester (a model) ran plain averaging with `max_example_count = 10000` and 100 devices of 5 examples. One always had 100 times the usual norm.
Each round after a published retry clipped that device and was abandoned, so one job finished with 4 trained versions of 8.

Since [an earlier fix](spread-norms-fail-secure-retry.md), a retry may have the scale of a norm below its largest one, because it raises its clip norm.
The next round kept that scale without raising its clip norm.

The learning state now has `min_raised_clip_norm` in that case. A round whose lowered clip norm is below it is planned as a retry of the same scale, with a retry's checks.
The scale still follows growing norms. The tester's job trains 11 versions of 12. The cost is one optional field in format 5.

The tests are `test_rounds_after_a_retry_fit_its_largest_norm` and the one after it in `tests/unit/core/aggregation/test_sum_precision.py`.
