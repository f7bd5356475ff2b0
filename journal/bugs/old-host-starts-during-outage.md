# With an external etcd, an old host that starts while all coordinators are down excludes them

Status: open

Found by reading, during the fix of [a refused old host's takeover](refused-old-host-excludes-majority.md). It was not run on real processes.
It needs several coordinators to have moved, so that the old host's table lists the others at their old addresses too.

**Cause.** With no live coordinator, `AddressGuard` admits any host, so that all coordinators can move at once. A returning coordinator is
then outvoted by that one table, and writes no heartbeat with which a second one could outvote it. Stopping the old host and restarting
a refused coordinator ends this.

**No fix was tried.** The stored heartbeats cannot distinguish this host from the first new host of a move. That needs a record of
retired addresses in etcd, or a direct exchange of tables as in `Witness`.

**Test.** `test_old_host_that_starts_during_an_outage_does_not_exclude_the_majority` in `tests/unit/test_address_guard.py`.
