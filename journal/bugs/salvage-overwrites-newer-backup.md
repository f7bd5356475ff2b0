# A salvage replaced a newer saved job record

Status: fixed

Found by an independent tester (a model).

**Cause.** Only the versions were compared.

**Fix.** A salvage replaces the record only by an equal one, or one with a later round or version. The saved
file also has a checksum now.

**Cost and limits.** Other salvages need another directory.

**Test.**
`tests/integration/cluster/backup/test_damaged_backups.py::test_saved_record_is_neither_replaced_by_an_older_nor_trusted_if_damaged`.
