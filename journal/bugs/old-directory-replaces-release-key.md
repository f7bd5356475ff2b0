# An old cluster directory destroyed the pinned release key

Status: fixed

An independent tester (a model) recovered the operators' directory from a copy that preceded 0.6.0. `deployment generate` and the copy to the hosts exited with 0.
No machine had the pinned key afterwards, and apps refused the next release.

**Cause.** The command created an absent key, and nothing compared a coordinator's file with the cluster's key.

**Fix.** [etcd lists the cluster's keys](../release-key.md). A key that is generated for an existing directory never replaces one, and each coordinator keeps the cluster's key in its data directory.
`release create` is refused with that file's path, and the served releases keep their signatures.

**Cost.** One key in etcd, and the private key on each coordinator's data volume.

**Test.** `test_outdated_key_signs_nothing_and_the_pinned_key_survives` in `tests/integration/coordinator/releases/test_release_key.py`.
