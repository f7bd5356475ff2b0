# Successive disk losses of key holders end a private job's participation limit

Status: open

Found by an independent tester (a model).

**Trigger.** Three key holders lose their disks one at a time, with a published round after each loss. The job is deleted and created again under its ID, so that only the holders know its participants. While the fourth holder is down, the first round's devices enter a second sum of the same budget. By the code, two losses suffice for dishonest servers that control one holder.

**Cause.** A holder with an empty disk never recovers its `noised_lists` (`key_holder/budget_ledger.py`). Losses therefore accumulate over the job's lifetime, while the guarantee tolerates one.

No fix has been tried yet.

**Test:** `test_participation_limit_outlasts_successive_disk_losses` in `tests/unit/key_holder/test_holder_noise.py`, an expected failure.
