# After the upgrade, a rollback gave the full rate to a private job that had had `fine_tune = true`

Status: fixed

An independent tester (a model) changed a pretrained job from true to false under 0.5.0, upgraded, and rolled back before the next round. The largest step grew from 0.13 to 9.1, and accuracy fell by over a point.

**Cause.** [An earlier fix](private-job-stops-learning-after-rollback.md) took the parent's `fine_tune` for that of version 0.

**Fix.** Only the parent's optimizer state proves the full rate of an earlier format. A rollback, a repeated base, a restore and a round with a new trained tensor all read it.

**Cost.** One more blob is read, once per upgraded job. If every copy of it is lost, the job continues as with true.

**Test.** `test_restart_does_not_raise_a_controlled_rate` in `tests/unit/core/versions/test_random_tensors.py`.
