# One group's new app version with another unit can pause a healthy job

Status: open

An independent tester (a model) found it on a cluster. A group with 0.4 times the others' loss alone installed an app version that reported 8 times the value.

**Cause and fix of that case.** A pool that was alone in its unit was divided by itself, so its ratio jumped to 1. It now has no ratio.
Harm that begins at least one round after the update is still found, by the pool's mean at a fixed mix of locales.

**Cost.** Harm that begins in the very round in which a whole group alone changes its app version is taken for another unit, unless it ends near the others' level.
Of 27 generated fleets with such harm, none is paused, and 4 were before. The verdicts on 108 fleets with later or slow harm are unchanged.

**What remains.** If the new unit raises the group's reports to about the others' level, the guard takes both app versions for one unit, and pauses the job.

**Why the reports allow no fix.** They name no unit. An app that reports 3 times a loss of 0.8 sends the same values as an app with the old unit whose loss has risen to 2.4.
A rule that accepts the first also accepts the second, which is real harm.

**Tests.** In `tests/unit/test_guard_attributes.py`: `test_group_that_alone_changes_its_unit_is_no_regression`, `test_harm_to_a_group_that_is_alone_in_its_unit_is_found`,
and the expected failure `test_new_unit_that_matches_the_level_of_other_devices_is_no_regression`.
