# A job from an older copy erased a release that had been withdrawn and created again

Status: fixed

An independent tester (a model) found this. The next backup replaced the record, and `backup expire` deleted the release's only artifact. Both exited with 0.

**Cause.** A release was identified by its files, so an earlier withdrawal of those files stood for the later release.

**Fix.** A release is identified by its rank, route and files. Before format 7 equal files had one rank, so the withdrawn release must also be no older than the saved one.

**Cost and limits.** None.

**Test.** `test_older_copy_does_not_replace_a_release_with_its_files` in `tests/integration/cluster/backup/test_last_copies.py`.
