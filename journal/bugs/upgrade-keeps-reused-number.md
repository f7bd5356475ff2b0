# The upgrade left a phone with a wrong model under a number that 0.6.0 had reused

Status: fixed

An independent tester (a model) found this gap in [same-number-has-two-models](same-number-has-two-models.md), without any fault. Under 0.6.0, a phone left a job's targeting for one read, and got an earlier model under the newest number.
After the upgrade it kept that model, even once it was withdrawn.

**Cause.** The upgrade renumbered a targeted release only if the history had an earlier one for other devices. That assumed that no device leaves a targeting, and that the history has every release.

**Fix.** That rule is deleted. Every targeted release but a job's first gets a new number.

**Cost.** The phones of each such release load it once more.

**Test.** `test_upgrade_replaces_the_model_of_a_phone_that_had_left_the_targeting` in `tests/state_machine/test_release_commands.py`.
