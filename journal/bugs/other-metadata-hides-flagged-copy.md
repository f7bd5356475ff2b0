# Other metadata hides a copy of a flagged model

Status: fixed

A developer (a model) recorded it as a limit of [an earlier fix](uploaded-model-loses-flag.md).
An exported model was saved again with other metadata, and uploaded as a new job. It was then released without a gate in two cases:

1. The flagged model had metadata of its own and was pruned, and then its job was deleted.
2. A job extended the upload's vocabulary, and the upload was deleted or pruned before the guard's alarm.

**Cause.** Version records and `[source]` hold only the digest of the whole file. The digest of the tensors is computed from the file, which was gone by then.

**Fix.** A deletion stores the metadata of its unreadable flagged models under `deleted-metadata/`, in chunks, and a search encodes the copy with it.
Before a deletion or a prune removes a version 0 that is a source, it stores the digests that its tensors have without metadata and with that of each trained job.

**Cost.** etcd keeps each distinct metadata and up to 400 bytes per link permanently. Each upload encodes its model once more per stored metadata.
Such a deletion or prune reads one or two models of each trained job.

**Limits.** [Rarer cases remain](absent-model-hides-flagged-copy.md).

**Tests.** The last three of `tests/integration/test_flagged_copies.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
