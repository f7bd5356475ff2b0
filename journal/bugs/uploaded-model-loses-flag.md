# An uploaded copy of a flagged model loses its flag when the original job is deleted

Status: fixed

A developer (a model) found it while fixing [the other ways](flagged-model-is-released-without-gate.md). A job created from an exported file could then release it without a gate.
So could the job itself, once restored from a backup that preceded the guard's alarm.

A release searched only the existing jobs for a flagged version with the same digest. A deletion stored the flag only in copies that name the job in `[source]`.

A deletion now writes its flagged versions' digests, with and without control variates, under `deleted-flags/` in etcd. A release, a job's creation and a restore read them.
Each copy also gets the flag in its own record, so that its backup has it.
An independent tester (a model) then deleted an extended copy, which unflagged that copy's copies. A deletion now also stores a flag that its job has only through `[source]`.

Cost: up to 400 bytes of etcd for each flagged version of a deleted job, permanently. With control variates, the deletion reads each retained flagged model.
A regression that is accepted after a restore is flagged again by the job's next deletion.

Limits: no backup has the list, so another cluster does not recognize the file. A file that is saved with other metadata has another digest.
A job that has lost a page of version records on every coordinator leaves no list.

`tests/integration/test_flagged_copies.py` shows uploads before and after the deletion, and both orders of backup and alarm.
