# A coordinator that reached no aggregator kept deposing a working leader

Status: fixed

Found by an independent tester (a model), as a regression of [an unreleased fix](leader-omits-unreachable-key-holder.md). The only coordinator that reached
the fourth key holder was cut off from the aggregators, or had a slow link. It led most of the time, and a plain job published 3 to 4 versions in 40 s instead of 45 or more.

**Cause.** Any coordinator that reached all four holders made the others unfit to lead, whether or not it could lead.

**Fix.** It does not count if it would hand over to the other by `is_better_leader`, or for 10 minutes after it has resigned.

**Cost and limits.** In that time, rounds have three keys. A coordinator detects its partition only as the leader, so it takes one term. [A later fix](sole-key-holder-path-retakes-leadership.md) ties the 10 minutes to the partition.

**Test.** `tests/unit/coordinator/test_key_holder_comparison.py`.
