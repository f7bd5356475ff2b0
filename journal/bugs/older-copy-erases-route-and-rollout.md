# A job from an older copy erased a release for another locale, and a completed rollout

Status: fixed

An independent tester (a model) found this. The backup exited with 0, and had the older route, or 10% instead of 100%.

**Cause.** As in [the repeated release](older-copy-erases-repeated-release.md): only files were compared, also in `source_digest`.

**Fix.** The same identity, and the source's percentage must be at least the saved one.

**Cost and limits.** None.

**Test.** `test_older_copy_does_not_replace_a_release_with_its_files` in `tests/integration/cluster/backup/test_last_copies.py`.
