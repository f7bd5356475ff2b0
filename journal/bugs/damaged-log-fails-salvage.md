# One flipped bit in etcd's log makes `backup salvage` save nothing

Status: open

Found by an independent tester (a model). The command fails with "etcd does not start on the data", although etcd's
database and every blob are intact. It changes nothing on the source.

**Cause.** `_serve_copy` in `cluster/salvage.py` starts etcd only on a copy that includes the write-ahead log.

**Fix to try.** Fall back to `member/snap/db` alone, and exit with 1, because the database may lack the log's last entries.

**Test.** `tests/integration/test_salvage.py::test_damaged_log_entry_does_not_prevent_a_salvage`, expected to fail.
