# After the upgrade, a withdrawal also withdraws the previous release

Status: fixed

An independent tester (a model) withdrew a release whose predecessor d4def0b had created `--from` a job for English phones. Every phone got no model, and the predecessor lost its pin.

**Cause.** The stored release was checked against the present targeting of both jobs. If it passed, it got that targeting, so narrowing a job also took its stored release from the other phones.

**Fix.** Every app that names the job had that release, so every such app returns to it. It gets its source's conditions only if its model has other shapes, which an app may be unable to load.

**Cost.** `test_stored_release_is_served_but_a_fallback_only_if_it_is_valid` expected the loss. It now expects the release, and still that a model with weaker privacy is skipped.

**Test.** `test_release_of_format_5_keeps_its_phones_whatever_its_job_targets_now` in `tests/state_machine/test_release_commands.py`.
