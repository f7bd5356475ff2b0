# The fleet sample misses a short run of an aggregator, and names too short a wait

Status: fixed

A tester (a model) found two cases on the virtual clock.

| Case | Cause | Fix |
|---|---|---|
| An aggregator started, answered half of a young job's devices, crashed and restarted between two collections. The gate passed without that locale. | The summary and the heartbeats each name one instance per node, and neither named this one. | A heartbeat has the time of its predecessor's last one. A later time than the last collection is a gap. |
| After 1.1 windows without aggregators, a gate refused again at the time that it had named. | Covered time from before the outage expired as fast as new time was covered. | The wait includes that expiry. The unit test had the same formula as the code, and now simulates the wait. |

**Rejected.** Counting every new instance as a gap needs no field, but adding an aggregator would stop a young job's gates for 20 minutes.

**Limit.** An aggregator that is added, crashes and is removed between two collections leaves no record.

**Tests.** `test_aggregator_that_joins_between_collections_leaves_a_gap_only_if_it_crashes` and
`test_gate_passes_after_the_named_time_although_covered_time_expires_meanwhile` in `tests/state_machine/test_fleet_sample.py`.
