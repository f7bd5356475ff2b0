# No job could start from a version whose manifest was archived

Status: fixed

An independent tester (a model) found it. `job create` with a `[source]` got `unavailable` on a healthy cluster. No release had it.

**Cause.** The new job inherits its model's age, which was read from the source version's manifest without a check that the cluster keeps it.

**Fix.** If that manifest is archived or lost, the job gets the age that a rollback to the version would get.

**Cost and limits.** That age is the version's number, which is too high for a version after a rollback.

**Test.** `test_job_starts_from_a_version_whose_manifest_is_archived` in `tests/integration/test_young_source.py`.
