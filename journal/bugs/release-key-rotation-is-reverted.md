# A routine command brought back the replaced release key

Status: fixed

An independent tester (a model) rotated `release.key` on the coordinators, as the manual said. `secret add monitoring.token` then overwrote each copy with the old key, which signed the next release.

**Cause.** Every command on the cluster directory copied its original, whatever the copies held.

**Fix.** A command [replaces only a copy that the directory has written](../release-key.md), and otherwise refuses before any change. If the old file reaches a coordinator in another way, that node refuses to sign.

**Cost.** In a directory of 0.6.0, the first change of the original needs the differing copies to be deleted, since nothing records which is newer.

**Test.** `tests/unit/cluster/test_release_key_files.py`, and `tests/integration/coordinator/releases/test_release_key.py` for the coordinator.
