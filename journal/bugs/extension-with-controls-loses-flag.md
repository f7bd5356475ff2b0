# The exported model of a flagged extension with control variates needs no gate

Status: fixed

An independent tester (a model) extended a version's vocabulary in a job with control variates, before the guard flagged that version. An upload of the exported extension was released.

**Cause.** The search compared only the stored digest of a changed copy, which includes its controls and metadata.

**Fix.** It also compares the digest of the tensors.

**Cost.** While any flag exists, the release of a version 0 reads version 0 of each job that changed its source's model. A pruned one cannot be compared.

**Test.** `test_exported_extension_with_control_variates_keeps_its_flag` in `tests/integration/test_flagged_copies.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
