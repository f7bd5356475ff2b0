# A flagged earlier release prevents the deletion of its model's job

Status: fixed

A developer (a model) reproduced a reported lead. `job delete` replied that a withdrawal would serve the model, although a withdrawal would skip it.

**Cause.** The deletion ignored flags, so it took [a withdrawal](skipped-release-blocks-job-deletion.md) of a good release to free the job.

**Fix.** The deletion uses the withdrawal's search, and removes such releases from the history. A served release, or one that passed a gate, still prevents it.

**Cost.** One search for each ungated release of the job's models.

**Tests.** The first two of `tests/integration/test_flagged_fallbacks.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
