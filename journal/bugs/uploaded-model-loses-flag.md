# An uploaded copy of a flagged model loses its flag when the original job is deleted

Status: fixed

A developer (a model) found it while fixing [the other ways](flagged-model-is-released-without-gate.md). A job created from an exported file could then release it without a gate.
So could the job itself, once restored from a backup that preceded the guard's alarm.

A release searched only the existing jobs for a flagged version with the same digest. A deletion stored the flag only in copies that name the job in `[source]`.

A deletion now writes its flagged versions' digests, with and without control variates, under `deleted-flags/` in etcd. A release, a job's creation and a restore read them.
Each copy also gets the flag in its own record, so that its backup has it.
An independent tester (a model) then deleted an extended copy, which unflagged that copy's copies. A deletion now also stores a flag that its job has only through `[source]`.
Another tester deleted that copy before the alarm. The deletion of a changed copy now also stores the digest of its source.

A file that was saved again with other metadata had another digest, and lost its flag too. A release now encodes the copy's tensors with the metadata of each job that has a flag, and compares that digest.
A deletion stores each flagged model's digest without metadata.
A third tester found that one job's lost models then blocked other releases, and that two further deletions cut a copy off from its original. Unreadable models are now skipped,
a release also follows the source of an existing changed copy, and the deletion of any source job looks for its original.
That tester's withdrawal also served the withdrawn tensors again, with other metadata. It now compares the released models' tensors, for up to 5 s more.

Cost: up to 400 bytes of etcd for each flagged version of a deleted job, permanently. The same holds for each deleted job that changed its source's model. The deletion reads each retained flagged model.
The release of a version 0 reads one model of each other job that has a flag, and so does a [withdrawal](withdrawal-misses-flag.md) that returns to one.
A regression that is accepted after a restore is flagged again by the job's next deletion.

Limits: no backup has the list, so another cluster does not recognize the file. Pruned models and deleted uploads needed [another fix](other-metadata-hides-flagged-copy.md).
A job that has lost a page of version records on every coordinator leaves no list.

`tests/integration/test_flagged_copies.py` shows uploads before and after the deletion, and both orders of backup and alarm.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
