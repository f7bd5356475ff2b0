# The export of a job with control variates had no lineage

Status: fixed

An independent tester (a model) fetched a version of a plain job with `control_variates`, uploaded it, and released it in a private job.

**Cause.** [An upload was recognized](uploaded-model-has-no-lineage.md) by its file's size and digest, and `job fetch` removes the controls.

**Fix.** The digest of the tensors without controls and metadata matches too. Each upload now also searches the retained versions of every job with control variates.

**Test:** `test_private_job_serves_no_export_without_its_controls` in `tests/integration/coordinator/releases/test_release_rules.py`.
