# After a failed run, `deployment generate` crashed on every repetition

Status: fixed

Found by an independent tester (a model). The run had lacked the CA's key.

**Cause.** It rewrote some node files first, and then took the old coordinators from one of them.

**Fix.** Certificates are issued before any node file changes, and the old coordinators are those of `cluster.toml`.

**Cost and limits.** None known.

**Test.** `tests/unit/cluster/test_deployment.py::test_generation_is_repeatable_after_a_failure`.
