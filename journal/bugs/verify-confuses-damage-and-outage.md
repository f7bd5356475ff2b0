# `verify` took a damaged archive for a pruned one, and an outage for a failed version

Status: fixed

An independent tester (a model) read both in the code, and tests confirmed them, the second with a mock client. With a damaged sum in the archive, the version was only chain-checked and the command
exited with 0. With status 503, intact versions were `FAILED`.

**Cause.** A read of the archive had one result for an absent and a damaged blob, and only a failed connection counted as an outage.

**Fix.** A version with a damaged blob in the archive fails. Every retryable error ends the command without a verdict.

**Cost and limits.** None known.

**Test.** `test_damaged_blob_in_the_archive_is_not_taken_for_a_pruned_one` and `test_unavailable_cluster_fails_no_version` in `tests/integration/cli/test_archives.py`.
