# A job with an unreadable record lost its flags, its served model and its arm

Status: fixed

An independent tester (a model) blocked a job with one flipped bit in one of two etcd members. `release create` then served a copy of its flagged version without a gate,
and `job delete` deleted the job whose model it served.

**Cause.** The checks over all jobs read `Snapshot.jobs`, which omits an unreadable job.

**Fix.** `Snapshot.check_readable_jobs` refuses each command whose check needs such a job, and names that job:

- a deletion and a restore;
- a new or changed arm or route, a new dependency on that job, and a new private or secure job;
- an ungated release or rollout of a job's initial model, which may be a copy, and a withdrawal that would newly serve one or a model of the blocked job;
- a gate with an evaluation of 0.5.0, which depends on the secure routes.

**Cost and limits.** These commands wait until the record is readable, or the cluster is restored. Training, stops, rollbacks, releases of trained models, gates, prunes and other new jobs
go on, because one job must not block the others. Three cases therefore still take the job for absent:

- Its arm's devices train its entry job meanwhile.
- A new job can take the ID of a job that is not restored yet, and whose model the blocked job has released.
- A prune of a source's version 0 stores no link for the blocked job's metadata, as if that job's models were lost.

**Test.** `test_undecodable_job_is_not_taken_for_absent` in `tests/integration/test_isolation.py`.
