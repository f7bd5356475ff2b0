# A job with an unreadable record loses its route, and the ID of its source

Status: fixed

A developer (a model) reproduced two cases that the fix of [the blocked job's guards](blocked-job-loses-its-guards.md) left:

- The devices that the job's `targeting.entry_job` routes to it train the entry job meanwhile.
- A new job can take the ID of a job that is not restored yet, and whose model the unreadable job has released.

**Cause.** Only the job's record holds its targeting and its releases.

**Rejected designs.** None was implemented.

- Refusing all check-ins or all new jobs lets one job block unrelated ones.
- An aggregator could keep the last route, but loses it at a restart. The aggregators then disagree, and the entry job's census counts devices that cannot evaluate.
- The undecodable bytes cannot be searched for the ID, because a node gets none if etcd's members dispute the record.
- Refusing only an ID with a tombstone misses a restore into a new cluster, and blocks every unrelated job that reuses an ID.

**Fix.** No job is created while a record is unreadable. That was rejected above, but a creation must compare with every job, and running jobs are not affected.
The entry job's record has a copy of the targeting of each unfinished job that it routes to, written in the routed job's transaction, as pins are. Only devices that match the copy
get a retryable error, and one that names other jobs works for those. Storing only the IDs would have stopped the whole entry job. The leader adds the copies of earlier releases' routes,
and removes that of a job that finishes by itself.

**Test.** `tests/integration/coordinator/test_unreadable_jobs.py`, and `test_unreadable_job_keeps_only_its_own_devices_from_the_entry_job` in `tests/state_machine/test_targeting.py`.
`test_undecodable_job_record_blocks_only_its_job` now creates its other job before the damage.
