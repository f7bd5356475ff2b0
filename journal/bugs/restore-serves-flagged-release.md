# A restore's `--serve-release` fell back to a flagged model

Status: fixed

A developer (a model) found it by reading. A withdrawal skips flagged models that passed no gate. The runbook tells a restore to name the last
release that was not withdrawn, which can be such a model, and the restore served it to all devices.

`backup restore` now refuses that before any upload. Naming the last saved release stays possible, because a flag never withdraws what is served.

Limits: the command reads the flags of the model's own job, from the same backup directory. It misses a flag that was set after the backup, that of
a job saved elsewhere, and that of a third job from which the model was copied before the flag. A program that posts its own restore is not checked.

Test: `tests/integration/coordinator/releases/test_regression_guard.py::test_restore_falls_back_to_no_flagged_release`.
