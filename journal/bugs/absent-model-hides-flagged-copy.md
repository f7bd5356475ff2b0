# A copy of a flagged model is not recognized if a file for the comparison is gone

Status: open

It is fixed for versions of format 5. It remains for those that 0.5.0 or an earlier release published, and for records that a backup rebuilt from manifests.

A developer (a model) recorded these cases as limits of [an earlier fix](other-metadata-hides-flagged-copy.md). In each, a copy can be released without a gate. Cases 1 and 4 have been reproduced.

1. The flagged model has control variates and is pruned, and the copy is an upload of its exported file.
2. A job extended the vocabulary of an upload with other metadata, and that upload was deleted before the alarm. It was unreadable then, or the original's job was absent and is restored later.
3. The original's job changed its tensor roles repeatedly, and all models between two changes are pruned.
4. A job extended a rollback's copy of a pruned upload, whose job was then deleted.

**Cause.** A version record had only the digest of the whole file. The digest of the tensors needed the file.

**Fix.** A publication stores `tensor_digest` in the record of a model with metadata or control variates. Searches, links and the flags of deleted jobs use it.

**Cost.** One more SHA-256 pass over such a model per publication, without a copy, and 80 bytes per record.

**What remains.** An earlier version that is already pruned cannot get that digest. A retained one could, but the retention policy prunes in a transition without I/O, so that needs a migration
that reads every model and rewrites the pages. It was not attempted.

**Tests.** In `tests/integration/test_flagged_copies.py`: `test_copy_of_a_pruned_model_with_control_variates_keeps_its_flag`, `test_extension_of_a_rollback_to_a_pruned_upload_gets_a_later_flag`,
and the expected failure `test_copy_of_a_pruned_model_without_a_tensor_digest_keeps_its_flag`.
