# `verify` reported a version as failed if `job archive` ran meanwhile

Status: fixed

An independent tester (a model) read this in the code.

**Cause.** Without `--archive` or `--version`, the command skips the archived versions, but it listed them only at its start.

**Fix.** If a blob is not found, it reads the job again, and skips a version that now needs the archive, with a warning.

**Cost.** One request for each such version.

**Test.** `test_verify_skips_the_versions_that_are_archived_meanwhile` in `tests/integration/cli/test_archives.py`.
