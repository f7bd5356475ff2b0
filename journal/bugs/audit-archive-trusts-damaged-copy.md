# `audit archive` deleted entries whose saved copy was damaged

Status: fixed

Found by an independent tester (a model).

**Cause.** It compared only sequence numbers.

**Fix.** It compares every saved entry with the cluster's, and refuses on a difference. It overwrites nothing, because
either side may be the damaged one.

**Cost and limits.** The command downloads the whole log.

**Test.** `tests/integration/cli/test_archives.py::test_audit_entries_stay_if_their_saved_copy_differs`.
