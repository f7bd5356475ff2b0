# A job stayed blocked while its leader reached only other jobs' aggregators

Status: fixed

An independent tester (a model) found it. One coordinator of three lost its links to the three aggregators of a job, between two rounds. The job was `blocked` with "no aggregator answered" for 150 s,
and all nodes were ready. Killing the leader gave a version within 4 s.

**Cause.** A leader resigned only if it reached no aggregator at all, or no holder of an open shard. That rule was older than [each job's own aggregators](../job-aggregators.md).

**Fix.** A coordinator no longer resigns. Its heartbeat lists the live peers that it cannot reach, and the cluster's leader moves each job to a coordinator that reaches what this job needs
([late-replies](../late-replies.md#leadership)). The other jobs stay, and there is no election. If no coordinator qualifies, the job stays `blocked` with its reason.

**Cost.** One more field in a heartbeat, which is absent without a partition. The job moves about 8 s after its first failed request.

**Test.** `test_job_leaves_a_leader_that_reaches_only_other_aggregators` in `tests/state_machine/test_late_coordinators.py`.
