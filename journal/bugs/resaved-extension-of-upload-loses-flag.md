# An upload's extension loses its flag if it is saved without metadata

Status: fixed

An independent tester (a model) released such a copy without a gate. It shares cause, fix and cost with [extension-with-controls-loses-flag](extension-with-controls-loses-flag.md): the search compared only the extension's stored digest, and now compares its tensors too.

**Test.** `test_extension_of_an_upload_keeps_its_flag_without_metadata` in `tests/integration/test_flagged_copies.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
