# With an external etcd, a refused old host took over and excluded a healthy majority

Status: fixed

An independent tester (a model) moved all three coordinators, started one old host, and then killed the new ones. The old host became ready,
and two returning coordinators were refused.

**Cause.** `AddressGuard` counted only live coordinators, so their failure admitted the old host. Its table then decided alone.

**Fix.** A process that has not registered keeps the last live coordinators' tables until another one is live.
An old host that starts during the outage has [its own rule](old-host-starts-during-outage.md).

**Cost.** If all new hosts were started and refused while the old ones ran, one of them needs a restart after the old ones stop.

**Test.** `test_refused_old_host_stays_excluded_until_a_live_coordinator_lists_it` in `tests/unit/coordinator/test_address_guard.py`.
