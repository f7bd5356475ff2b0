# `versions_per_doubling = 0` deleted version 0

Status: fixed

Found by an independent tester (a model). The job's first gate then had no baseline.

**Cause.** Version 0 was part of the thinned series.

**Fix.** Every policy keeps it.

**Cost and limits.** One model. `job prune` still deletes it.

**Test.** `tests/unit/core/settings/test_retention_policy.py::test_version_0_is_kept_without_a_thinned_series`.
