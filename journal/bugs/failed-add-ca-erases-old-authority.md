# A failed `certificate add-ca` emptied `ca.pem`

Status: fixed

Found by an independent tester (a model).

**Cause.** The file was rewritten in place.

**Fix.** It is replaced atomically, and an empty one is refused.

**Cost and limits.** None known.

**Test.** `tests/integration/cluster/backup/test_damaged_backups.py::test_failed_addition_of_an_authority_keeps_the_old_one`.
