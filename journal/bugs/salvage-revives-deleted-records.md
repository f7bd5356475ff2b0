# A salvage of a damaged database revived records of deleted jobs

Status: fixed

An independent tester (a model) suspected it, and a test reproduced it. A deleted job was saved again.
A job with a reused ID got the deleted job's record in place of a lost version record, although its manifests could rebuild the right one.

**Cause.** A free page can keep a value whose deletion is compacted, and damage can lose a deletion.

**Fix.** With a damaged database, the salvage applies each job's tombstone. It omits a job record that the tombstone describes, and the version and evaluation records that precede the tombstone.

**Cost and limits.** If the tombstone is lost too, such records still return. The command then reports the damaged database, and exits with 1.

**Test.** `test_job_whose_deletion_is_lost_is_not_saved` and the next test in `tests/integration/cluster/backup/test_salvage.py`.
