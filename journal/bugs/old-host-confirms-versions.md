# The old host of a moved coordinator confirmed versions

Status: fixed

An independent tester (a model) started the old host while the new one was down. It registered and confirmed three versions,
which were lost with one more disk after it was retired.

**Cause.** Membership compared only the name.

**Fix.** A coordinator registers, leads and stores blobs only once a majority lists it at its own address, and no longer once half list it elsewhere.

**Cost.** A starting coordinator registers after its first exchange with the others. With an external etcd, the tables are in the heartbeats,
and most of the live coordinators decide. A start then registers up to one node timeout later.

**Test.** `test_old_host_of_a_moved_coordinator_does_not_register` in `tests/integration/coordinator/test_coordinator_changes.py`.
