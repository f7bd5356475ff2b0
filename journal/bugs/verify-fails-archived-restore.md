# `verify` failed an intact restored job whose earlier manifests were archived

Status: fixed

An independent tester (a model) archived everything before a restored job's first version. `verify` without `--archive` reported that version as failed (2 of 2 runs).

**Cause.** It always checked the latest version, whose parent's manifest only a restored job can archive.

**Fix.** It then checks no version, and warns that they need `--archive`, as for any archived job.

**Cost and limits.** None known.

**Test.** `test_commands_do_not_misread_the_versions_beside_a_gap` in `tests/integration/cluster/backup/test_restore_numbering.py`.
