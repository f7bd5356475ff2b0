# A change from `adaptive` to `whitened` kept the optimizer's state

Status: fixed

Found by an independent tester (a model). The documents say that a change of `kind` restarts it.

**Cause.** The effective optimizers were compared, and without privacy `whitened` runs `adaptive`.

**Fix.** Format 5 also compares the configured kinds.

**Cost and limits.** Versions of earlier formats keep their rule.

**Test.** `tests/unit/core/optimizers/test_optimizer_restart.py`.
