# An app that pins the release key cannot follow the first withdrawal after an upgrade

Status: fixed

An independent tester (a model) withdrew the first release after an upgrade from d4def0b. Its replacement had no signature, so an app with a pinned key kept the withdrawn model.

**Cause.** Only `release create` signed. A withdrawal copied the earlier signature, which is absent after an upgrade, and outdated after a rotation or a restore in another cluster.

**Fix.** A release command signs all of its job's releases, and a background task signs those of every job with the current key. Commands alone are not enough: a withdrawal in a routed job can return its phones to the entry job's release, which it does not write.

**Cost.** An app that pins only the old key gets errors from the rotation on, and not from the next release on. The task signs whatever etcd lists as a release. That gives a compromised node nothing new, because a node that can write etcd can also add a named operator there.

**Test.** `test_served_releases_get_the_signature_of_a_new_key` in `tests/state_machine/test_release_commands.py`.
