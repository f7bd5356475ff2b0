# Nothing reported a damaged member of an external etcd

Status: fixed

An independent tester (a model) found it in the code. Nodes avoided such a member with a warning, and only if they read the damaged key.
No alert fired, so the damage could last until a second member failed.

**Cause.** Only the supervisor of a coordinator's own member compared databases.

**Fix.** Each coordinator compares the keys under `etcd_prefix` on all `etcd_endpoints`. It keeps logging an error for an outvoted member, which raises `RookflErrorsLogged`. The runbook has the repair.

**Cost and limits.** Each coordinator reads up to 128 KiB of values per second from each member, and as much to confirm them. It needs three endpoints that each name one member. Only its operator can replace an external member.

**Test.** `test_damaged_member_of_an_external_etcd_is_reported` in `tests/integration/etcd_supervisor/test_etcd_disk_faults.py`.
