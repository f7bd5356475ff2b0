# A JSON artifact that resembles a manifest made `backup expire` crash

Status: fixed

An independent tester (a model) released an artifact with the content `{"format_version": 1, "config": "decoder.cfg"}`. Every `backup expire` of that job then ended with an `AttributeError`, and deleted nothing.

**Cause.** Artifacts share a directory with the manifest of version 0, so the search for unlisted manifests decodes them. It expected three types of exception. The migrations raise others for a foreign structure, and the parser for a deep one.

**Fix.** A blob of that directory that fails to decode is an artifact, whatever the exception.

**Cost.** None.

**Test.** `test_artifact_that_resembles_a_manifest_is_skipped` in `tests/unit/cluster/test_unlisted_manifests.py`.
