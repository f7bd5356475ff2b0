# A replaced arm's model returns once the arm trains on

Status: fixed

An independent tester (a model) found it. After a finished arm's `max_version` was raised, the entry job's next release sent 8 of 20 phones back to the arm's model.

**Cause.** Each release derived the replaced arms from the jobs that were finished at that time.

**Fix.** A release inherits the replacements of its job's earlier ones ([release-routing](../release-routing.md)).

**Cost.** To serve a continued arm's model again, release it again.

**Test.** `test_replaced_arm_stays_replaced` in `tests/state_machine/test_release_commands.py`.
