# No job could start from a version whose manifest was archived

Status: fixed

An independent tester (a model) found it. `job create` with a `[source]` got `unavailable` on a healthy cluster. No release had it.

**Cause.** The new job inherits its model's age, which was read from the source version's manifest without a check that the cluster keeps it.

**Fix.** If that manifest is archived or lost, the steps are counted in the version records.

**Failed attempt.** The version's number was taken as its age. A second tester (a model) showed that a job from a version after a rollback then rejected every update.

**Cost and limits.** Such a creation reads all earlier version records.

**Test.** `test_job_starts_from_a_version_whose_manifest_is_archived` in `tests/integration/aggregator/test_young_source.py`.
