# A job with an unreadable record loses its route, and the ID of its source

Status: open

A developer (a model) reproduced two cases that the fix of [the blocked job's guards](blocked-job-loses-its-guards.md) left:

- The devices that the job's `targeting.entry_job` routes to it train the entry job meanwhile.
- A new job can take the ID of a job that is not restored yet, and whose model the unreadable job has released.

**Cause.** Only the job's record holds its targeting and its releases.

**Rejected designs.** None was implemented.

- Refusing all check-ins or all new jobs lets one job block unrelated ones.
- An aggregator could keep the last route, but loses it at a restart. The aggregators then disagree, and the entry job's census counts devices that cannot evaluate.
- The undecodable bytes cannot be searched for the ID, because a node gets none if etcd's members dispute the record.
- Refusing only an ID with a tombstone misses a restore into a new cluster, and blocks every unrelated job that reuses an ID.

A fix needs a second stored copy of each route and dependency.

**Test.** The two expected failures in `tests/integration/test_unreadable_jobs.py`.
