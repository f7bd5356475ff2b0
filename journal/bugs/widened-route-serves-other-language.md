# Widening a routed job's training gives further phones its old release

Status: fixed

An independent tester (a model) added `nl` to the locales of `de`, which had released an uploaded model. A Dutch phone loaded the German model. The same tester read that setting `entry_job` serves a job's releases at once, without a gate, which the test confirms for 0.6.0.

**Cause.** The release recorded the conditions of its model's job only, and the read applied the releasing job's present ones.

**Fix.** The release stores its route ([release-routing](../release-routing.md)). One that was created without an entry job has none, and is never routed.

**Cost.** To serve an existing model to a new locale, release it again. That is no longer refused as a repetition.

**Test.** `test_training_targeting_changes_no_model` in `tests/state_machine/test_release_commands.py`. The state machine in `testkit/release_machine.py` covers other orders.
