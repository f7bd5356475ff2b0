# With an external etcd, an old host that started while all coordinators were down excluded them

Status: fixed

Found by reading, during the fix of [a refused old host's takeover](refused-old-host-excludes-majority.md), and then shown on real processes.
It needed several coordinators to have moved, so that the old host's table listed the others at their old addresses too.

**Cause.** With no live coordinator, `AddressGuard` admitted any host, so that all coordinators could move at once. A returning coordinator was
then outvoted by that one table, and wrote no heartbeat with which a second one could outvote it.

**Fix.** With no live coordinator, a host whose table contradicts a registered address waits until a majority of that table's hosts answers with a table that lists it.
The first attempt counted any answer, and a second tester (a model) showed that a new host at a vacated address then admitted the old one.
A record of retired addresses was rejected, because coordinators could then not all move back.

**Cost and limits.** The first new host of a move waits for the second. A majority of old hosts that starts during an outage is the same as a move back, and is admitted.

**Test.** `test_old_host_that_starts_during_an_outage_excludes_nobody` in `tests/integration/coordinator/test_coordinator_changes.py`, and `tests/unit/coordinator/test_address_guard.py`.
