# A private job releases a non-private model that was exported and uploaded

Status: open

Found by an independent tester (a model).

**Trigger.** An operator exports a version of a job without privacy, creates a private job from the file, and releases its version 0 in a private job. The release succeeds, although the same bytes are refused under the original job's ID. `privacy report` states no guarantee for that release. After a private round it states one, and assumes that the initial model has no data of the devices.

**Cause.** An uploaded file has no provenance ([release-provenance.md](../release-provenance.md)), and the privacy rule does not compare its digest with the versions of other jobs.

No fix has been tried yet.

**Test:** `test_private_job_serves_no_upload_of_a_non_private_version` in `tests/integration/coordinator/releases/test_release_rules.py`, an expected failure.
