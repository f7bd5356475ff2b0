# A gate exempts a large, undersampled group from a metric

Status: fixed

An independent tester (a model) found it. A quarter of the fleet was Spanish, but only 13 of 400 invited devices were, and 4 of those lacked a metric. The gate released a model that tripled that error.

**Cause.** The exemption for older apps took the group's size from the cohort alone.

**Fix.** It uses the group's share of the census if that is larger.

**Cost.** Such a gate refuses until enough of the group's devices report the metric.

**Test.** `test_undersampled_group_is_exempt_only_by_its_share_of_the_fleet` in `tests/unit/core/quality/test_gate_coverage.py`.
