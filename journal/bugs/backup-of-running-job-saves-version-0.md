# A slow backup of a running job saved only version 0

Status: fixed

Found by an independent tester (a model).

**Cause.** The last version's sum expired during the download, as in salvage-discards-intact-versions.md.

**Fix.** A version needs only its model and manifest.

**Cost and limits.** None known.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_source_without_sums_and_states_keeps_every_model`.
