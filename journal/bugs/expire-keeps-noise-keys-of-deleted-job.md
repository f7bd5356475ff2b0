# `backup expire` kept a deleted private job's sums and noise keys

Status: fixed

Found by an independent tester (a model).

**Cause.** `backup create` updated only the records of existing jobs.

**Fix.** It also expires the sums of an absent private job, once `privacy_audit_seconds` have passed since its last
saved version.

**Cost and limits.** An absent job may await its restore, so the privacy state with which it could continue stays until
`--all`, and the command says so. A job that is restored after that period cannot re-derive its versions.

**Test.** `tests/integration/cli/test_archives.py::test_sums_of_a_deleted_private_job_expire`.
