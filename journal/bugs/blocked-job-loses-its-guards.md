# A job with an unreadable record lost its flags, its served model and its arm

Status: fixed

An independent tester (a model) blocked a job with one flipped bit in one of two etcd members. `release create` then served a copy of its flagged version without a gate,
and `job delete` deleted the job whose model it served.

**Cause.** The checks over all jobs read `Snapshot.jobs`, which omits an unreadable job.

**Fix.** `Snapshot.check_readable_jobs` refuses each command whose check needs such a job, and names that job:

- a deletion and a restore;
- a new or changed arm or route, a new dependency on that job, and a new private or secure job;
- an ungated release or rollout of a job's initial model that [may be a copy](blocked-job-prevents-complete-withdrawal.md), and a withdrawal that would newly serve one or a model of the blocked job;
- a gate with an evaluation of 0.5.0, which depends on the secure routes.

**Cost and limits.** These commands wait until the record is readable, or the cluster is restored. Training, stops, rollbacks, releases of trained models, gates, prunes and other new jobs
go on, because one job must not block the others. A prune keeps version 0 meanwhile, because the links that replace that model need the metadata of every job.
[Two cases](unreadable-job-loses-its-route-and-source.md) still take the job for absent.

**Test.** `test_undecodable_job_is_not_taken_for_absent` in `tests/integration/cluster/test_isolation.py`, and `test_prune_keeps_version_0_while_a_job_is_unreadable` in `tests/integration/coordinator/test_unreadable_jobs.py`.
