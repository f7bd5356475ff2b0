# A gate overlooks offline devices after all aggregators stop at once

Status: open

A developer (a model) found it while [replicating the census](restart-hides-sleeping-devices-from-gate.md). It was reproduced on the virtual clock, and not on separate processes.
The Spanish half of a fleet of 40 checked in and went offline. After all three aggregators restarted at once, the gate found no missing group, so it can release a model that this half never scored.
The same happened when the one aggregator that had received those check-ins crashed at once. If it crashed a second later, the gate refused.

**Cause.** Only the aggregators' memory holds the census. Each sends its new entries to the others every 0.25 s, without delaying its reply to the device. A peer that does not respond prolongs that interval.
A lost entry returns with the device's next check-in.

**Proposed fix.** None was tried for these two cases. Each heartbeat could state since when its census is complete, and a new process would inherit that time with a peer's entries.
Until an epoch has passed, an evaluation would list `omitted=unknown`, so gates would refuse for at least 20 minutes after a full restart.
For the crash, a new or changed entry's check-in could wait for one peer's confirmation, which costs a round trip.

**Test.** The expected failures `all_at_once` and `one_before_replication` of `test_gate_counts_offline_devices_after_aggregators_crash` in `tests/state_machine/test_census_limits.py`.
