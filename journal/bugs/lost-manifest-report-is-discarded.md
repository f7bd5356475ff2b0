# `backup create` can discard its only report of a lost archived manifest

Status: open

An independent tester (a model) found this gap in [the report of absent manifests](backup-ignores-absent-archive.md), in two of two runs for each trigger.
If the command is interrupted after it has written a job's file, or saves the job a second time because another job has just released its model, no backup names the manifest, and each exits with 0.

**Cause.** The loss is reported once, and the job's file records it as known before anything is printed.

**No fix has been tried.** The file should keep `absent_manifests` until the command has printed them, which needs a second write under the directory's lock.
Keeping them for good would fail every later backup, with no way to accept the loss.

**Test:** `test_absent_manifest_is_named_after_an_interrupted_backup` in `tests/integration/cli/test_archives.py`, as an expected failure.
