# One flipped bit in an obsolete record made `backup salvage` omit intact versions

Status: fixed

An independent tester (a model) raised the revision of an obsolete job record, or of its copy in the change log, by one bit. The command saved version 5 of 20.
For the copy, this was a regression of the fix in `salvage-saves-previous-job-record.md`.

**Cause.** The reader of the database file took each revision from the B+ tree's key alone, and the command selects the highest one.

**Fix.** A key that violates the tree's order is replaced with the `mod_revision` in its value, and the database is reported as damaged.
Taking the lower of the two was rejected, because one bit could then hide the newest record.

**Cost and limits.** One comparison per revision. A deletion has no `mod_revision`, so its key is not repaired.

**Test.** `test_raised_revision_of_an_obsolete_job_record_costs_no_version` in `tests/integration/cluster/backup/test_salvage.py`.
