# One release number names two models after a phone's profile changes

Status: fixed

An independent tester (a model) changed the app version or locale of a phone whose job had a targeted release. The phone was served another model under its saved number, so the documented app kept the wrong one.

**Cause.** A device that had to return to an earlier release got it under the job's newest number.

**Fix.** That rule is deleted. The earlier release keeps its own number, plus the multiple of 10^10 that routes already use ([release-routing](../release-routing.md)). A phone may already hold the wrong model under a number that 0.6.0 reused, so the upgrade marks [each targeted release but the first](upgrade-keeps-reused-number.md), and its phones get a new number once.

**Cost.** Such a phone sees numbers of eleven digits. The phones of a marked release load it once more. `test_untargeted_device_keeps_no_stored_release_with_weaker_privacy` asserted the reused number, and now asserts the new one.

**Test.** `test_changed_profile_gets_its_model_under_a_higher_number` in `tests/state_machine/test_release_commands.py`. So is `test_upgrade_replaces_a_model_that_a_phone_has_under_a_reused_number`. The state machine in `testkit/release_machine.py` covers other orders.
