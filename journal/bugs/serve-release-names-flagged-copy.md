# `--serve-release` returns to a copy of a flagged model

Status: fixed

A developer (a model) reproduced a tester's lead. The restore served an earlier release whose model was an upload of another job's flagged version.

**Cause.** Only the client checked that release, against the backup of the model's own job.

**Fix.** The coordinator also runs a release's search for flags, and refuses the restore. A lost model omits only its own comparison.

**Limits.** A job that is not restored yet cannot be compared.

**Test.** `test_restore_refuses_to_return_to_a_flagged_copy` in `tests/integration/test_flagged_fallbacks.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
