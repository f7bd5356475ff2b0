# Damage on one coordinator's disk stopped a healthy coordinator, and with it the cluster

Status: fixed

An independent tester (a model) flipped two bits in `etcd/state.json` of one coordinator of three, or one bit in a cluster of two. Nothing was read or published again.

**Cause.** The file had no checksum. A raised counter of another coordinator spread to all of them, and that one took its own disk for old. One voter was left.

**Fix.** The file ends with a SHA-256, and no value of a file that does not match is used. Its member then rejoins.
A member of a cluster of two cannot rejoin, so detection alone would stop that cluster after any flipped bit. One flipped bit is therefore corrected.

**Cost.** Damage of several bits, even in a harmless field, stops a cluster of two as other damage does. A file that 0.5.0 wrote has no checksum until the first start of this release.

**Test.** `test_damaged_counter_does_not_stop_a_healthy_member` in `tests/integration/etcd_supervisor/test_etcd_membership.py`, and `tests/unit/etcd_supervisor/test_member_state.py`.
