# Other metadata can still hide a copy of a flagged model

Status: open

This remains from [uploaded-model-loses-flag](uploaded-model-loses-flag.md), where a developer (a model) recorded it as a limit of that fix.
An exported model is saved again with other metadata, and uploaded as a new job. It is then released without a gate in two cases:

1. The flagged model had metadata of its own and was pruned, and then its job was deleted.
2. A job extended the upload's vocabulary, and the upload's job was deleted before the guard's alarm. The extension has no flag.

**Cause.** Version records and `[source]` hold only the digest of the whole file. The digest of the tensors is computed from the file when it is needed,
and in both cases that file is gone by then.

**Attempts.** No fix was tried for these two cases.

**Proposed fix.** For the first, a deletion stores its flagged models' metadata under `deleted-flags/`, and a release encodes the copy with it, as it does for existing jobs.
For the second, the deletion of any source job stores a link from the digest of its version 0 to that of its tensors, and a release compares that with the flagged models' tensors.

**Test.** In `tests/integration/test_flagged_copies.py`, `test_copy_of_a_pruned_model_keeps_the_flag_of_a_deleted_job` and `test_extension_of_a_deleted_upload_gets_a_later_flag`.
Both pass if neither file has metadata.
