# An unrelated job's lost model prevents a withdrawal while a coordinator is down

Status: fixed

An independent tester (a model) found this regression of [an earlier fix](withdrawal-misses-flag.md).

**Cause.** The search failed at any unreachable flagged model with control variates.

**Fix.** It omits such a job if the fallback is older than its flagged versions, or has another schema.

**Limits.** The age depends on the coordinators' clocks. A younger fallback with the same schema may be a copy, so that withdrawal still fails.

**Test.** `tests/integration/test_unreachable_flags.py`, for the age.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
