# A lost page let a restore serve a copy of a flagged extension

Status: fixed

An independent tester (a model) extended a version's vocabulary before the guard flagged it, and released an upload of the extension in another job.
The extending job then lost its first page of version records, whose manifests were archived. `backup restore --withdraw-missing-releases` of the other job served the copy without a gate.

**Cause.** `_list_changed_copies` omitted a job whose version 0 is lost, so that [an unrelated one costs no release](unrelated-lost-page-withdraws-release.md).

**Fix.** The search fails if that job extends a flagged model, unless the searched model is older than the flagged versions or has another schema.
A restore then skips the model, and a release, rollout or withdrawal fails. A restore also fails, and can be repeated, if a blob for the comparison is only unreachable.

**Attempt.** An earlier version of this fix was dropped because a test without an extension still failed, for a reason that was not found.

**Cost.** While the page is lost, a younger initial model with the extension's schema needs a gate.

**Test.** `test_lost_page_of_an_extension_hides_no_flag` in `tests/integration/cluster/backup/test_restore_conditions.py`, for a restore and a release.
