# The entry job's release does not replace a stopped arm that has a condition

Status: fixed

An independent tester (a model) found it. 8 of 20 phones kept the model of a stopped arm for `en`, when the entry job released an untargeted model.

**Cause.** Conditions were compared for equality, and an arm narrower than its entry job never counted.

**Fix.** A stopped arm is replaced for each phone that gets the entry release, unless arms serve all phones of a language of their own ([release-routing](../release-routing.md)).

**Cost.** The entry job's gate also compares with such an arm.

**Test.** `test_stopped_arms_are_replaced_unless_they_serve_a_language` in `tests/state_machine/test_release_commands.py`.
