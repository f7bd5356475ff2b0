# A new disk never fetched the 8-bit copy of a pending evaluation

Status: fixed

An independent tester (a model) replaced the disks in turn while an evaluation waited for devices. The copies went from 3 to 0, and the evaluation failed.

**Cause.** The scrub kept such a copy, but the catch-up's list of needed blobs omitted it.

**Fix.** The catch-up, the listing, the scrub and the check of `node remove` share one list, which has these copies. It is not part of `Job.get_retained_digests`, which also decides what a backup must have.

**Cost.** None.

**Test.** `test_empty_disk_gets_the_copy_of_a_pending_evaluation` in `tests/integration/coordinator/test_history_readiness.py`.
