# `verify --version N --archive` took a damaged parent model for a pruned one

Status: fixed

An independent tester (a model) found this. It printed "only chain-checked", and exited with 0.

**Cause.** Only the blobs of the version itself were checked for damage, and the first version also reads its parent's.

**Fix.** Each version answers for all damage that no earlier line has reported.

**Cost and limits.** None.

**Test.** `test_damaged_parent_in_the_archive_fails_the_first_version` in `tests/integration/cli/test_archives.py`.
