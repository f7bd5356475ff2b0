# A node that was added again after a CA's rotation kept its retired certificate

Status: fixed

Found by an independent tester (a model). `deployment generate` exited with 0, the node did not start, and the same command was then refused.

**Cause.** The directory of a removed node remains, and the command kept any certificate with the right hosts.

**Fix.** It replaces the certificate and the key of an added node if a retired CA issued them.

**Cost and limits.** A rotation by 0.5.0 left no history, so such a node then still needs `rookfl certificate renew`.

**Test.** `test_node_that_is_added_again_after_a_rotation_gets_a_new_certificate` in `tests/unit/auth/test_key_history.py`.
