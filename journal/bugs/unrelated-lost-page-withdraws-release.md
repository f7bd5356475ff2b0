# An unrelated job's lost page left a restored job without a released model

Status: fixed

An independent tester (a model) deleted the first page of a job with a `[source]` and archived manifests. The restore of another job with
`--withdraw-missing-releases` then skipped that job's release of its own version 0, although no job had a flag.

**Cause.** The search for changed copies omits a job whose version 0 is unavailable. [An earlier fix](lost-page-of-other-job-prevents-restore.md) made a restore
raise `blob_lost` there, and took that error for a flag.

**Fix.** The search omits such a job on either error. If no job and no deleted job has a flag, a restore does not search at all, so the lost page of a copy's own source costs nothing either.

**Cost and limits.** If some job has a flag, a restore still skips an ungated model whose own record, source's record or flagged records are lost.

**Test.** `test_lost_page_of_an_unflagged_job_withdraws_no_release` in `tests/integration/cluster/backup/test_restore_conditions.py`.
