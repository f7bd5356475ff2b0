# `verify` by a trainer reported a private job's intact versions as failed

Status: fixed

Found by an independent tester (a model).

**Cause.** A forbidden sum counted as the version's failure.

**Fix.** Such a version is chain-checked. A forbidden manifest or a revoked token ends the command with that one error.

**Cost and limits.** None known.

**Test.** `tests/integration/cli/test_archives.py::test_trainer_checks_the_chain_of_a_private_job`.
