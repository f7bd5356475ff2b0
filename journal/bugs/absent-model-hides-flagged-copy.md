# A copy of a flagged model is not recognized if a file for the comparison is gone

Status: open

A developer (a model) recorded these cases as limits of [an earlier fix](other-metadata-hides-flagged-copy.md). In each, a copy can be released without a gate. Only the first has been reproduced.

1. The flagged model has control variates and is pruned, and the copy is an upload of its exported file.
2. A job extended the vocabulary of an upload with other metadata, and that upload was deleted before the alarm. It was unreadable then, or the original's job was absent and is restored later.
3. The original's job changed its tensor roles repeatedly, and all models between two changes are pruned.

**Cause.** A version record has only the digest of the whole file. The digest of the tensors needs the file.

No fix was attempted. It needs that second digest in every version record, and so changes publication, backups and restores. Versions that are already pruned could not get it.

**Test.** `test_copy_of_a_pruned_model_with_control_variates_keeps_its_flag` in `tests/integration/test_flagged_copies.py`.
