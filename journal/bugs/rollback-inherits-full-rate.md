# A rollback gave a pretrained tensor the full rate of a discarded round

Status: fixed

An independent tester (a model) unfroze a pretrained tensor in a private job with `fine_tune = false`, rolled back to version 0, and undid that after one round.
The tensor's step grew from at most 0.009 to 0.24.

**Cause.** The round on version 0's model declared every trained tensor random, and a rollback inherited `random_tensors` only from its parent.

**Fix.** A rollback keeps only the tensors that the restored version's manifest names too.

**Cost and limit.** A private job's rollback reads that manifest again. If it is archived or older than format 5, the parent's tensors stay, because dropping all would [stall the job](private-job-stops-learning-after-rollback.md).

**Tests.** The histories with `rollback-0 round rollback-` in `tests/unit/core/versions/test_random_tensors.py`.
