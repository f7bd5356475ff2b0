# While the cluster's leader was catching up, a failed coordinator's jobs got no new leader

Status: fixed

An independent tester (a model) read this in the code, and it reproduced on the virtual clock. The leader's blob directory is replaced, and another coordinator fails before the leader has fetched its blobs again. That coordinator's jobs stopped for the whole catch-up.

**Cause.** Only a ready leader moved jobs, and the election replaces only one that is dead, outdated or partitioned.

**Fix.** Moving a job needs no blob. The leader does so whenever it reaches etcd and knows which nodes are live.

**Cost.** It can take a job itself, and then fetches that job's parent from another coordinator, as it does for its own.

**Test.** `test_cluster_leader_that_is_catching_up_moves_the_job_of_a_failed_leader` in `tests/state_machine/test_job_leaders.py`.
