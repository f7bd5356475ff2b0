# `backup create` could discard its only report of a lost archived manifest

Status: fixed

An independent tester (a model) found this gap in [the report of absent manifests](backup-ignores-absent-archive.md), in two of two runs for each trigger.
If the command is interrupted after it has written a job's file, or saves the job a second time because another job has just released its model, no backup names the manifest, and each exits with 0.

**Cause.** The loss is reported once, and the job's file records it as known before anything is printed.

**Fix.** The file keeps `absent_manifests` through later backups, until a command has printed them. That command then removes them in a second write, under the directory's lock.
Keeping them for good would fail every later backup, with no way to accept the loss.

**Cost.** That write, after a loss only. An interruption just before it repeats the report. As for a blob that the source lacked, a restore names only the losses that no backup has reported.

**Test.** `test_absent_manifest_is_named_after_an_interrupted_backup` in `tests/integration/cli/test_archives.py`.
