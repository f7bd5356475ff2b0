# One job's lost flagged model failed the rollouts of an unrelated job

Status: fixed

An independent tester (a model) deleted a flagged model with control variates on every coordinator. The rollout of another job's trained version then got status 503.

**Cause.** A rollout searched from every earlier ungated release, and a lost model failed that search before its tests of age and schema.

**Fix.** A rollout searches only from its own model. A lost model counts only if those tests allow a copy, and a record's `tensor_digest` replaces the read.

**Limits.** If the lost version has no `tensor_digest`, a younger initial model with its schema still needs a gate.

**Test.** `test_lost_flagged_model_prevents_no_unrelated_rollout` in `tests/integration/test_unreachable_flags.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
