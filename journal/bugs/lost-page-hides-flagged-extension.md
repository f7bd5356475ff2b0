# A lost page lets a restore serve a copy of a flagged extension

Status: open

An independent tester (a model) extended a version's vocabulary before the guard flagged it, and released an upload of the extension in another job.
The extending job then lost its first page of version records, whose manifests were archived. `backup restore --withdraw-missing-releases` of the other job served the copy without a gate.

**Cause.** `_list_changed_copies` omits a job whose version 0 is lost, so that [an unrelated one costs no release](unrelated-lost-page-withdraws-release.md).

**Attempt.** Raising `blob_lost` if that job's source is flagged passed the tester's script. It was not kept, because a shorter test without an extension still failed, for a reason that was not found.
