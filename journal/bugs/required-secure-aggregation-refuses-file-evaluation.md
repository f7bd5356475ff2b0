# With `require_secure_aggregation`, no model file could be evaluated

Status: fixed

An independent tester (a model) evaluated a file on a secure job. The refusal said that the job had no `[secure_aggregation]` table, although it had one.

**Cause.** The file is stored as a stopped job, to which the deployment's privacy floor applied.

**Fix.** The floor does not apply to that job, which can never have a round. The evaluation runs in the secure job, under its rules. It costs nothing.

**Test.** The evaluation of a file in `tests/integration/key_holder/test_key_holder_deployment.py`.
