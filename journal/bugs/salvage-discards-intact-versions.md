# A salvage of a lagging disk kept only version 0

Status: fixed

Found by an independent tester (a model).

**Cause.** A version was dropped if any of its blobs was absent, and the disk had deleted its expired sums.

**Fix.** A version needs only its model and manifest. The command names absent versions and blobs, and exits
with 1. A restore without the last optimizer state publishes the model again as a new version.

**Cost and limits.** A private job that is restored without its last states is stopped.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_source_without_sums_and_states_keeps_every_model`.
