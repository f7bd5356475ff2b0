# The sums of an interrupted backup never expired

Status: fixed

A tester (a model) found this by reading.

**Cause.** `backup expire` looked only at the versions that the saved record lists.

**Fix.** It also deletes the sums and states of later versions, which it finds through their manifests.

**Cost and limits.** The next backup downloads them again.

**Test.** `tests/integration/cli/test_archives.py::test_sums_of_an_interrupted_backup_expire`.
