# `job delete` erased the release that a withdrawal would restore

Status: fixed

Found by an independent tester (a model). After the withdrawal, devices got no model.

**Cause.** Only a served release prevented the deletion of its source job.

**Fix.** So does every release to which withdrawals can return.

**Cost and limits.** Such a job stays until its release is withdrawn or leaves the last 16. `job prune` frees its other
models.

**Test.**
`tests/state_machine/test_dependencies.py::test_job_is_not_deleted_while_a_withdrawal_would_serve_its_version`.
