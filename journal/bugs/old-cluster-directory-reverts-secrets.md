# An old copy of the cluster directory brought back retired secrets

Status: fixed

An independent tester (a model) found it by reading, and a test confirmed it. With `secrets/` from before a rotation, a command for another secret overwrote
each node's current key with the retired one. Running nodes loaded it, and refused tokens of the current key. The old copy of a whole directory did the same
once its files were copied to the hosts. A retired CA and a key holder's replaced access token came back too.

**Cause.** Nothing recorded which of two values was newer.

**Fix.** Each rotation records the old key's ID in `NAME.history`, which is copied with the secret. Commands refuse originals that a node's directory
lists there. Nodes accumulate the history in memory and in their data directory. They never use a replaced key again, or accept a retired one.
Inferring the history from the keys that a node has loaded was rejected: after a wrong file, the node would refuse the right one.

**Cost and limits.** A node with old files does not start until it has current ones. Rotations by 0.5.0, and secrets that are replaced by hand, have no
history. A node with an empty data directory knows only the history in its files. A key holder's certificate can still be reverted.

**Failed attempt.** The first fix checked only `ca.pem`. A second tester (a model) put the current one into an old directory, whose certificates nodes then served.
Commands and nodes now check each certificate's issuer, and commands the CA's key.

**Test.** `tests/integration/auth/test_old_cluster_directory.py` and `tests/unit/auth/test_key_history.py`.
