# The audit log recorded the deletion of a job that still existed

Status: fixed

An independent tester (a model) deleted a job that pinned models of four others. The log also had `job.delete` for one of those, under the operator's name.

**Cause.** Such a deletion first rewrites the other jobs in transactions of their own. The audit took any job of a transaction as its subject if the request's job was not among them.

**Fix.** A request for one job has only that job as its subject. Its last transaction has the one entry, as with fewer related jobs. It costs nothing.

**Test.** `test_deletion_is_not_audited_for_the_jobs_that_it_unpins` in `tests/integration/coordinator/test_job_deletion.py`.
