# A restore of a job with 16 releases dropped the oldest

Status: fixed

An independent tester (a model) read this in the code: the restore's renumbered releases displaced one to three others, without a message, and a retention policy then
pruned their models.

**Cause.** The history was trimmed by age alone.

**Fix.** A restore first drops the entries that are withdrawn, or that a renumbered one repeats.

**Cost and limits.** None known.

**Test.** `test_restore_keeps_every_release_of_a_full_history` in `tests/integration/cluster/backup/test_last_copies.py`.
