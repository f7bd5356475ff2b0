# A job kept aggregators that no coordinator reached

Status: fixed

It was a lead from the fix of [a leader that is cut off from them](leader-cut-from-job-aggregators.md), and the virtual clock reproduced it. A job's three aggregators wrote heartbeats and served devices, but answered no coordinator.
The job tried each coordinator once, and then published nothing although other aggregators were idle.

**Cause.** The coordinators' lists of unreachable peers only moved leaderships. The choice of aggregators used only what the aggregators report about themselves.

**Fix.** An aggregator that every ready coordinator lists has the impairment `unreachable`, so the existing rules set it aside and replace it. The probes go on, and their first reply ends the impairment.
It does not apply in an overload, or if all aggregators are listed. A majority of the coordinators is not enough, since the job [can move to the one that reaches them](distant-coordinator-never-gets-job.md).

**Cost.** A round that is already sealed on those aggregators is abandoned, as before. A coordinator probes only once it has a failing job, so the job first visits each one.

**Test.** `test_job_gets_other_aggregators_if_no_coordinator_reaches_its_own` in `tests/state_machine/test_late_coordinators.py`.
