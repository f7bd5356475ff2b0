# `job update` removed a private job's required `fine_tune`

Status: fixed

An independent tester (a model) unset it, and the first step was a hundred times too short. Only `job create` checked the setting.
An update is now refused if it introduces a violation that a new job may not have.

The test is `test_update_cannot_remove_the_required_fine_tune` in `tests/integration/coordinator/test_setting_checks.py`.
