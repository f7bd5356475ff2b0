# `job archive` into a second directory succeeded and copied nothing

Status: fixed

Found by an independent tester (a model).

**Cause.** For manifests that were already archived, the command did not look at the directory.

**Fix.** It is refused if it has nothing to copy and the directory lacks the last requested manifest. If it adds only
later manifests, it says that the earlier archive is still needed.

**Cost and limits.** It reads only the first and last earlier manifest. `verify --archive` reads all.

**Test.** `tests/integration/cli/test_archives.py::test_second_archive_directory_is_not_taken_for_a_copy`.
