# After a restore, `job metrics --version N` printed another model's metrics

Status: fixed

An independent tester (a model) asked for a version that a restore had skipped, and got the restored model's loss with exit code 0 (2 of 2 runs).

**Cause.** A skipped number has the index of the next version.

**Fix.** The command refuses it. The other callers of `offset_version` and `get_index` take a published version, or a bound of a range.

**Cost and limits.** None known.

**Test.** `test_commands_do_not_misread_the_versions_beside_a_gap` in `tests/integration/cluster/backup/test_restore_numbering.py`.
