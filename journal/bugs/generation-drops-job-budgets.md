# Generating a deployment again removed a key holder's `job_budgets`

Status: fixed

An independent tester (a model) found this by reading, and the test reproduced it. The manual adds the table to a holder's node file, and a rotation generates that file again.
The holder then served every job, so the privacy guarantee no longer held against the servers.

**Cause.** A node file has only the inventory's settings.

**Fix.** `deployment generate` refuses, before any change, to remove the table. Its message names the inventory's key. It costs nothing else.

**Test.** `test_generation_does_not_remove_job_budgets` in `tests/unit/cluster/test_deployment.py`.
