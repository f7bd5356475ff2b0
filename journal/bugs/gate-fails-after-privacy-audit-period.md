# A finished private job's gate failed after `privacy_audit_seconds`

Status: fixed

An independent tester (a model) gated a finished secure private job after its audit period. 64 to 67 of 80 invitations went to devices that had trained, and the evaluation missed its quorum (3 of 3 runs).

**Cause.** The leader took the trained devices from the privacy state. That is erased with the period, and already lacks the first round once the last is published. The key holders still exclude all of them.

**Fix.** For a job whose budget is spent, the leader reads the devices of the missing rounds from their manifests. Keeping the state would have repaired no job that is already erased, and keeping the first round in it would have changed its digest.

**Cost and limits.** After the erasure, a leader reads every manifest of the job once before the first selection. A round whose manifest an operator has pruned is not filtered.

**Test.** `test_finished_private_job_invites_no_device_that_has_trained` in `tests/integration/key_holder/test_masked_evaluations.py`.
