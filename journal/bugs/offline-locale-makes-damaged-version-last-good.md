# A round without the harmed locale makes a damaged version the last good one

Status: fixed

An independent tester (a model) took a locale offline after two worse rounds. The later alarm named a damaged version as the last good one. With `regression_guard = "alert"`, the absence ended the regression. An app update of all devices did the same at unit level.

**Cause.** A group without a test counted as recovered.

**Fix.** Its series is suspended with the last good versions of that time, which retention keeps. It continues when the group returns, and expires after 5,000 versions. Other groups do not inherit it.
If a locale's own groups were worse in the last round and all of them are now new, they use its earlier reference.

**Failed attempts.** Using that reference after a worse pool paused 3 of 364 generated healthy fleets, and after a worse test of all groups 1 of 400. Each had an app with a new unit.

**Cost.** Up to 8 suspended series per metric keep two models each. The generated fleets kept at most 4 models instead of 2. The alert for a group that never returns lasts until the expiry, a `resume` or a rollback.
A locale that changes its unit at once, right after a round that was worse by chance, can pause the job.

**Still open.** [Two related cases](unmeasured-version-is-named-last-good.md).

**Tests.** `tests/unit/test_guard_absent_groups.py`.
