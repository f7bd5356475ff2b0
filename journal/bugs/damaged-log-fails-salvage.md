# One flipped bit in etcd's log made `backup salvage` save nothing

Status: fixed

Found by an independent tester (a model). The command failed with "etcd does not start on the data", although etcd's
database and every blob were intact. A zeroed block or a lost file of the log, a damaged page of the database, and a damaged
record of a node did the same.

**Cause.** The only way to the records was an etcd that started on a copy of all the data. The whole state was then decoded at once.

**Fix.** If the log fails its checkpoint, or etcd does not serve the copy, `DatabaseFile` reads `member/snap/db` directly. It skips damaged
pages, and takes what they lacked from the tree of the previous commit. Each job's record is decoded on its own.
Starting etcd on the database alone was rejected, because etcd cannot skip a page.

**Cost and limits.** About 200 lines that depend on bbolt's file format, checked against etcd 3.4 and 3.5. The command then exits with 1, because
the database lacks up to 0.1 s of the log, and a lost page can hide a record's last value. A job whose only record was on a lost page is named, and not saved.

**Test.** The tests `test_damaged_..._does_not_prevent_a_salvage` in `tests/integration/cluster/backup/test_salvage.py`, and `tests/integration/storage/test_database_file.py`.

**Failed attempt.** A second tester (a model) showed that one lost branch page still hid every record. A damaged file is now also scanned for leaves.
