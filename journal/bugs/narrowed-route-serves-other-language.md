# Narrowing a routed job's training gives its phones the entry job's language

Status: fixed

An independent tester (a model) excluded an app version from the job `de`, gave half of its phones to an arm, and gave app 3.0 to a successor. With no release command, 10, 12 and 10 of 20 German phones loaded the English model.

**Cause.** A read tested the job's present targeting, which says who trains, to decide who gets a release.

**Fix.** A release stores its job's targeting as its `route`, and a read uses no setting of any job ([release-routing](../release-routing.md)). The entry job also keeps a copy of each earlier route, so that those phones get a retryable error, and not its own model, while the routed job is unreadable or not restored.

**Cost.** Format 7. A routed release has a copy of the job's `[targeting]`. An upgrade stores the targeting of that moment, so a job that was narrowed under 0.6.0 needs a new release with the wider one.

**Test.** `test_training_targeting_changes_no_model` in `tests/state_machine/test_release_commands.py`. So is `test_phones_of_an_earlier_route_wait_for_its_unreadable_job`. The state machine in `testkit/release_machine.py` covers other orders.
