# One lost blob stopped the backups of all later jobs

Status: fixed

Found by an independent tester (a model).

**Cause.** A blob that no coordinator had got 503, which ended the command.

**Fix.** It gets `blob_lost` once every coordinator confirms that. The backup names it, and an error ends only
its own job's backup.

**Cost and limits.** While a coordinator is down, the job with the lost blob is still not saved.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_blob_that_every_coordinator_lacks_is_named`.
