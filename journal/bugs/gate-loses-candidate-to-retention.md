# Retention deleted a gate's candidate before its release

Status: fixed

Found by an independent tester (a model).

**Cause.** The transaction that ended the evaluation removed its pin and applied the policy. The release is a later
request.

**Fix.** The candidate of a completed comparison stays pinned for an hour.

**Cost and limits.** Up to 16 more models per job, which `job prune` also skips in that hour.

**Test.** `tests/integration/coordinator/releases/test_release_gate.py::test_candidate_outlasts_retention_until_its_release`, and
`test_pin_of_a_gates_candidate_expires` in `tests/state_machine/test_dependencies.py`.
