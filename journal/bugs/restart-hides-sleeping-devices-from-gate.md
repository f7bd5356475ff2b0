# An aggregator's restart hides sleeping devices from a gate

Status: fixed

A developer (a model) reproduced a reported lead. After a restart, a gate did not notice that untargeted or secure devices were [missing from its cohort](gate-omits-part-of-fleet.md).
An evaluation also invited 4 instead of 13 devices of a [route that had just ended](evaluation-omits-devices-of-earlier-schedule.md).

**Cause.** Only an aggregator's memory held the census and the times at which devices return. A new census has the devices that check in often long before those that sleep.

**Fix.** Heartbeats carry those times. A restarted aggregator continues its last heartbeat, and the leader reads that of a dead one. Ordinary retry delays are bounded from the settings.
A selection waits up to 150 s for the devices that the census has lost. If they sleep longer, the evaluation runs and lists the group `omitted=unknown`, for which a gate refuses.

Independent testers (models) then passed a gate without half of the fleet, which was offline, after a rolling restart and after one aggregator's crash.
Each aggregator now sends its new census entries to the others four times a second, and all entries to a new process. No entry is written to a disk.

**Cost.** Each other aggregator gets a sampled device's check-in [once per minute](census-copies-are-outdated.md) at most. After an aggregator restarts or fails, gates can refuse for up to 19 minutes if a steered job excludes over about 1,200 devices per aggregator, or for up to two periods of a secure routed job.
A heartbeat lists up to 32 jobs, and one bound for all others.

**Limits.** The times of a removed aggregator, and of one that ran 0.5.0, are unknown. If all aggregators stop at once, gates [refuse for an epoch](census-loses-offline-devices.md).

**Tests.** `tests/state_machine/test_evaluation_restarts.py` and `tests/integration/test_gate_census.py`.
