# A stopped arm's release hides every later release of the entry job

Status: fixed

An independent tester (a model) saw it once. The arm `fast` and then `keyboard` released one model. After the arm was stopped and `keyboard` withdrew the model, 13 of 20 phones kept it, also after the next release.

**Cause.** Any routed release had priority over the entry job's, and a withdrawal considered only its own job.

**Fix.** A release of the entry job stores which finished arms it replaces, and its gate compares with their releases. A withdrawal is refused while an arm or a successor would keep serving the same files to its phones, and names that job ([release-routing](../release-routing.md)).

**Cost.** Such a withdrawal takes two commands. Phones that return from a route to a release of the entry job with the same files keep them until that release is withdrawn too, and the command names it.

**Test.** `test_entry_job_replaces_and_withdraws_the_model_of_a_stopped_arm` in `tests/state_machine/test_release_commands.py`.
