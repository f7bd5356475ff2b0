# The guard misses a fivefold loss of a group with few, widely spread reports

Status: fixed

A developer (a model) measured this after [a fix](guard-skips-app-version-below-group-size.md). An app version had 3 to 9% of 30 to 200 reports, in up to 8 locales with different losses, and a fivefold loss for 8 rounds.
The guard found 17 of 69 generated cases at a lognormal sigma of 0.3 (10 before that fix), 1 of 75 at a sigma of 1, and none of 59 at a sigma of 2.

**Cause.** Each of three consecutive rounds must exceed a margin of 4 + 30 / reports standard errors. Any other round becomes part of the reference.

**Attempts.** None with a narrower margin: one that an underestimated variance caused [paused 111 of 300 healthy jobs](tiny-locale-pauses-healthy-job.md). A test on the reports of several rounds together was not tried.

**Fix.** The [paired guard](../paired-guard.md). A device's own level cancels in its pair of scores, and a check gathers a small group over up to 10 rounds. No mean shows such a group, so the periodic check finds it, up to 32 rounds later.

**Tests.** `test_harm_to_a_small_noisy_app_version_is_found` in `tests/unit/core/quality/test_guard.py`, at a sigma of 1 and 2.
