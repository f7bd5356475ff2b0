# An aggregator without free inodes stayed ready, and every round was abandoned

Status: fixed

An independent tester (a model) used up the inodes of one aggregator's disk. Three of three rounds were abandoned. A coordinator stayed ready in the same way.

**Cause.** The write probe counted only four listed errors, without ENOSPC and EDQUOT.

**Fix.** Every error counts, apart from a lack of descriptors or memory, and an absent directory.

**Cost.** None.

**Test.** `test_aggregator_with_an_unwritable_disk_gets_no_work` in `tests/integration/storage/test_disk_space.py`.
