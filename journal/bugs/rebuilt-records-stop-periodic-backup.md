# After the restore of rebuilt version records, the periodic backup refused the job

Status: fixed

Found by an independent tester (a model). Each `backup create` reported "holds versions that job lacks", although all digests were equal.

**Cause.** A cluster does not record which restored records were rebuilt, so they were compared whole with the saved originals.

**Fix.** A record without a publication time also counts as rebuilt if the other side has one, and equal digests. The backup keeps the original.

**Test.** `tests/integration/cluster/backup/test_salvage.py::test_version_with_a_damaged_key_is_restored_and_periodic_backups_continue`.
