# An aggregator that misses a job's deletion and recreation makes the new job's gate refuse

Status: fixed

A developer (a model) found this remainder of [a fix](recreated-job-inherits-lost-census.md). An aggregator is cut off from the others and then fails, and the job is deleted and created again before it returns.
The new job's gates refuse until the deleted job's census entries expire, after about 20 minutes or more. No model is released wrongly.

**Cause.** A heartbeat lists unreplicated and lost entries by job ID, without the job's generation.

**Attempts.** The fix in the aggregator needs a snapshot without the job. The leader cannot compare times instead, because a job's record has no creation time.
A generation per job in the heartbeat should fix it, and was not tried.

**Fix.** A gate reads a [stored summary](../fleet-sample.md) that records which time it covers.

**Tests.** `test_recreated_job_ignores_the_gap_of_the_deleted_job` in `tests/state_machine/test_fleet_sample.py`.

An independent tester (a model) showed the same refusal with all aggregators running, in 3 of 4 runs, when the creation followed the deletion at once. No snapshot then lacks the job.
