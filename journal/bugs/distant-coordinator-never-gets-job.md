# A job stayed blocked if only a distant coordinator reached its aggregators

Status: fixed

An independent tester (a model) found it. Two close coordinators lost their links to a job's three aggregators of six, and the third coordinator was 100 ms away.
The job moved to the other close one, and stayed `blocked` for 90 s. All nodes were ready.

**Cause.** The placement excludes a slow coordinator while the others are a majority. That preference also applied to a job that none of the others could lead.

**Fix.** If a job's leader has failed or is partitioned, and no candidate reaches what the job needs, `plan_moves` chooses among all ready coordinators. The job returns once a candidate reaches its nodes.

**Cost.** None without a partition. The job tries the close coordinators first, since only a failing job starts their probes.

**Test.** `test_job_moves_to_a_slow_coordinator_if_no_other_reaches_its_aggregators` in `tests/state_machine/test_late_coordinators.py`,
and `test_fallback_leads_only_while_every_candidate_is_partitioned` in `tests/unit/core/placement/test_job_leaders.py`.
