# A job that 0.6.0 created from an export hid the model's lineage from later uploads

Status: fixed

An independent tester (a model) read this gap in [the search for an upload's original](uploaded-model-has-no-lineage.md). A private job could release an unchanged export of a retained non-private version.

**Cause.** The search preferred a version 0, so that jobs from one file get one lineage. A job from before that search has none.

**Fix.** A match with a lineage comes first. A job without one may still release the models of a job with the same version 0, because it has started from the same data.

**Cost.** Such a release reads two more version records.

**Test.** `test_upload_without_a_lineage_does_not_hide_the_original` in `tests/integration/coordinator/releases/test_release_rules.py`.
