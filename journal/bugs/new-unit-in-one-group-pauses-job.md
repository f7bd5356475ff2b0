# One group's new app version with another unit can pause a healthy job

Status: fixed

An independent tester (a model) found it on a cluster. A group with 0.4 times the others' loss alone installed an app version that reported 8 times the value.

**Cause and fix of that case.** A pool that was alone in its unit was divided by itself, so its ratio jumped to 1. It now has no ratio.
Harm that begins at least one round after the update is still found, by the pool's mean at a fixed mix of locales.

**Cost.** Harm that begins in the very round in which a whole group alone changes its app version is taken for another unit, unless it ends near the others' level.
Of 27 generated fleets with such harm, none is paused, and 4 were before. The verdicts on 108 fleets with later or slow harm are unchanged.

**What remains.** If the new unit raises the group's reports to about the others' level, the guard takes both app versions for one unit, and pauses the job.

**Why the reports allow no fix.** They name no unit. An app that reports 3 times a loss of 0.8 sends the same values as an app with the old unit whose loss has risen to 2.4.
A rule that accepts the first also accepts the second, which is real harm.

**Fix.** The [paired guard](../paired-guard.md). One app scores both versions, so its unit cancels. Harm that begins with the new unit is found too.

**Tests.** `test_new_unit_of_one_group_is_no_regression_and_hides_none` in `tests/unit/core/quality/test_guard.py`, and `test_worse_reports_for_every_model_pause_nothing` in `tests/integration/coordinator/releases/test_paired_guard.py`.
