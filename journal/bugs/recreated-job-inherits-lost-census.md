# The gate of a recreated job refused because of the deleted job's lost census

Status: fixed

A developer (a model) reproduced this lead in the state machine tests. An aggregator restarted with census entries that no other had, and the job was deleted and created again.
The new job had no census, so its gates would have refused until those entries expired, after about 20 minutes or more.

**Cause.** An aggregator stores the loss by job ID.

**Fix.** It discards the loss when a new job takes the ID of one that it has seen deleted. One that [is down meanwhile](stopped-aggregator-blocks-gate-of-recreated-job.md) cannot.

**Rejected.** Discarding it at the deletion would make a restored job trust its incomplete census.

**Tests.** `test_recreated_job_ignores_the_lost_census_of_the_deleted_job` and `test_restored_job_keeps_the_loss_of_its_census` in `tests/state_machine/test_census_confirmation.py`.
