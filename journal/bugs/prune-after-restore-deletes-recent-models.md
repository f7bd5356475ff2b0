# After a restore, a relative `job prune` deleted every earlier model

Status: fixed

An independent tester (a model) ran `job prune --before $((latest - 10))` after a restore. It exited with 0, and deleted the ten models that it should have kept (2 of 2
runs).

**Cause.** The bound had only an upper limit, and that number lies in the restore's gap.

**Fix.** `job prune`, `job archive` and `backup expire` refuse a skipped `--before`, and name the versions on both sides. Every other subtraction from a version in the
source was read. Each is on the parent of a trained version, on `recent_versions`, which a restore empties, or a bound that `VersionNumbering` then converts.
That search missed [an addition](skipped-version-shows-other-metrics.md), which a tester found.

**Cost and limits.** Such a script fails for the first N rounds after a restore.

**Test.** `test_skipped_number_is_no_bound_for_a_deletion` in `tests/integration/cluster/backup/test_last_copies.py`.
