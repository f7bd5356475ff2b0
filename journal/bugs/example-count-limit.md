# A high `max_example_count` rounded small deltas to zero

Status: fixed

An independent tester (a model) found a step of 0 for deltas of 1e-5. The setting lowered the fixed-point bits to as few as 20. A
new or changed configuration now needs 30 bits, or 24 with adaptive clipping. Jobs that already have fewer keep running.

The test is `test_example_count_limit_that_erases_deltas_is_a_violation` in `tests/unit/core/aggregation/test_sum_precision.py`.
