# A copy of a flagged model is not recognized if a file for the comparison is gone

Status: fixed

A developer (a model) recorded these cases as limits of [an earlier fix](other-metadata-hides-flagged-copy.md). In each, a copy can be released without a gate. Cases 1 and 4 have been reproduced.

1. The flagged model has control variates and is pruned, and the copy is an upload of its exported file.
2. A job extended the vocabulary of an upload with other metadata, and that upload was deleted before the alarm. It was unreadable then, or the original's job was absent and is restored later.
3. The original's job changed its tensor roles repeatedly, and all models between two changes are pruned.
4. A job extended a rollback's copy of a pruned upload, whose job was then deleted.

**Cause.** A version record had only the digest of the whole file. The digest of the tensors needed the file.

**First fix.** A publication stores `tensor_digest` in the record of a model with metadata or control variates. Searches, links and the flags of deleted jobs use it.

**Cost.** One more SHA-256 pass over such a model per publication, without a copy, and 80 bytes per record.

**What remained.** A version of 0.5.0 that was already pruned could not get that digest.

**Fix.** No release depends on recognizing a copy: [each needs a gate or an audited `--skip-gate`](../release-provenance.md).

**Test.** `test_copy_of_a_flagged_model_needs_a_gate_or_a_skip_like_any_model` in `tests/integration/coordinator/releases/test_release_rules.py`. As before, it expects that a copy's release without a gate is refused after the original is gone.
