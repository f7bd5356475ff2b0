# One lost page of version records made disk replacements delete intact models

Status: fixed

An independent tester (a model) corrupted one page on all three disks, and replaced the disks in turn. Each `node wait` succeeded with 12 to 16 of about 410 files, and the current release was lost.

**Cause.** A lost page read as a page without records, so nothing was missing. The rule for lost blobs, that no replacement can lose more, is false for a blob that names others.

**Fix.** For a lost page, the listing asks every coordinator for the files of those versions, and copies them. The check of `node remove` does the same. [The options](../coordinator-readiness.md#blobs-that-no-record-names).

**Cost.** A new peer request, `ListBlobs`. Release 0.6.0 refuses it, so with a lost page an upgraded coordinator serves, but is unready until all are upgraded. That page's blobs are hashed at each start, and the scrub still skips them.

**Test.** `test_empty_disk_gets_the_blobs_of_a_lost_page` in `tests/integration/coordinator/test_history_readiness.py`.
