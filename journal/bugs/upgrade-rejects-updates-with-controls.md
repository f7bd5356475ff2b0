# After the upgrade, a job with control variates rejected every honest update of one round

Status: fixed

An independent tester (a model) found it: all 24 dense updates of the first round of format 5 were outliers.

**Cause.** The stored limits described deltas with their controls, and [format 5 measures without them](controls-dominate-the-norm.md).

**Fix.** The digest that ties limits to their settings includes that rule. Such a job has one normalized round without limits, as after a change of `[training]`.

**Test.** `test_limits_of_format_4_reject_no_dense_update_after_the_upgrade` in `tests/unit/core/aggregation/test_delta_parts.py`.
