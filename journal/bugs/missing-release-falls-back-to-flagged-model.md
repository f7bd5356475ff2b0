# A restore that withdrew a missing release served a flagged model

Status: fixed

An independent tester (a model) found it. It needed `--withdraw-missing-releases`, and an earlier release that the guard had flagged.

**Cause.** That withdrawal did not look for flags.

**Fix.** It skips flagged models that passed no gate, like `release withdraw`.

**Cost and limits.** It does not see the flags of a job that is restored later.

**Test.** `test_withdrawal_of_a_missing_release_serves_no_flagged_model` in `tests/integration/cluster/backup/test_restore_conditions.py`.
