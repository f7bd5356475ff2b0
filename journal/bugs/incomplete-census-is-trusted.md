# A gate overlooks offline devices after a restore, or after two kinds of fault at once

Status: fixed

A developer (a model) recorded these cases as limits of [an earlier fix](census-loses-offline-devices.md). In each, a gate can release a model that offline devices never scored.

1. One aggregator is paused or cut off, and all that have a check-in fail before it gets a copy.
2. The node that reported a loss is removed. This case has not been reproduced.
3. A job is restored, and a gate runs before its devices have checked in again.

**Cause.** An aggregator calls its census complete if it has run throughout, and takes a restored job for a new one.

**Attempts.** For the first case, none: a check-in would have to wait for every aggregator, or for etcd, whenever one is unresponsive.
For the third, a draft set `completion_times` for a restored job. It makes that job's gates refuse for at least 20 minutes after every restore.
A sound model was then refused in `test_shares_means_and_verdicts_are_those_of_the_fleet`, so it was not kept.

**Fix.** A gate reads a [stored summary](../fleet-sample.md) that records which time it covers.

**Tests.** `test_gate_knows_of_check_ins_that_the_only_surviving_aggregator_missed` and `test_gate_knows_of_check_ins_from_before_a_restore` in `tests/state_machine/test_fleet_sample.py`.
