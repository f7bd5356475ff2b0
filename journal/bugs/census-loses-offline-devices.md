# A gate overlooks offline devices after all aggregators stop at once

Status: fixed

A developer (a model) found it while [replicating the census](restart-hides-sleeping-devices-from-gate.md).
The Spanish half of a fleet of 40 checked in and went offline. After all three aggregators restarted at once, the gate found no missing group, so it can release a model that this half never scored.
The same happened when the one aggregator that had received those check-ins crashed at once. If it crashed a second later, the gate refused.

**Cause.** Only the aggregators' memory holds the census, and the leader took any reply for a complete one. An aggregator also answered a device before another one had its entry.

**Fix.** A check-in that got a reply is in the leader's sample, or the evaluation lists `omitted=unknown`, for which a gate refuses.

- A new process is incomplete for the jobs that exist at its start, until an epoch has passed or a complete peer has sent all of its rows. The leader needs one complete reply. A stopping aggregator first updates its peers.
- A check-in that adds or changes an entry waits for one peer's confirmation. If none confirms within 0.5 s, it waits for a heartbeat that says so. If that process then fails, its heartbeat and its successor's report the loss.

A copy on disk would avoid the refusals, but would store device IDs and attributes. It was not tried.

**Cost.** After all aggregators restart at once, the only one restarts, or a cluster is upgraded from 0.5.0, the gates of existing jobs refuse for 20 minutes or two check-in periods, unless `min_locale_share` is 1. New jobs do not wait.
A sampled device's first check-in of an epoch takes one more round trip: 5 ms in all on loopback. When all peers fail, such check-ins take up to 1 s until the heartbeat is stored. A stop takes up to 2 s longer.

**Limits.** [Some losses are unnoticed](incomplete-census-is-trusted.md).

**Tests.** `tests/state_machine/test_census_limits.py`, and `test_gate_refuses_after_all_aggregators_were_killed_at_once` in `tests/integration/test_gate_census.py`.
