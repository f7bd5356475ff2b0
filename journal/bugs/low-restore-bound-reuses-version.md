# A restore with too low a `--last-version` can reuse a version number

Status: open

This is what remains of [an independent tester's find](low-restore-bound-spends-budget-twice.md). If fewer than two devices of the lost version
check in before the next publication, its number gets a second model, and a private job spends that round's budget twice.

The new cluster then has the same inputs as after a correct restore, apart from at most one report. Pausing on one report would let one lying
device pause every restored job, and would not help without a report. A fix needs a counter that outlives the cluster, which is a new service. None was tried.

Test: `tests/integration/test_restore_bounds.py::test_restore_reuses_no_version_that_no_device_reports`.
