# Two jobs refuse each other's withdrawal

Status: fixed

An independent tester (a model) found it. After a successor had become the entry job, each of the two said to withdraw in the other first.

**Cause.** Each had a release routed through the other, so each had priority.

**Fix.** A job never waits for one that waits for it ([release-routing](../release-routing.md)).

**Cost.** Phones keep the model until the second withdrawal, which the first one names.

**Test.** `test_jobs_that_were_routed_from_each_other_withdraw_one_model` in `tests/state_machine/test_release_commands.py`.
