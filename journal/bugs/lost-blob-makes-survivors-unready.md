# After one blob was lost everywhere, any coordinator's outage made the others unready

Status: fixed

An independent tester (a model) deleted an old model on all disks, and later stopped one coordinator. Both others became unready.

**Cause.** Each scrub asked every coordinator to confirm the loss again, and an unanswered call was a failure of the job.

**Fix.** A coordinator remembers a loss that all have confirmed. It still tries to fetch the blob at each scrub, and forgets the loss when a copy appears.

**Cost.** The record was only in memory, so [a restart forgot it](restart-forgets-confirmed-loss.md).

**Test.** `test_confirmed_loss_leaves_the_survivors_of_an_outage_ready` in `tests/state_machine/test_damaged_disks.py`.
