# A private job from a random model nearly stopped learning after a rollback or a repeated base

Status: fixed

An independent tester (a model) rolled a job with `fine_tune = false` back to version 2, or lost a secure sum in a crash. The step norm fell from 8.4 to at most 0.2 while the job spent its whole budget.
With the fix the next norms are 7.6 and 7.5, and both jobs end at 49.6% (one run each).

**Cause.** Only the optimizer's state kept the declaration. Without that state, the job ran as with `fine_tune = true`.

**Fix.** Each private manifest of format 5 has `random_tensors`, which follow the schedule. A tensor that is unfrozen later may be pretrained, so it alone has the controlled rate.
A first attempt kept the bias correction of the restarted momentum, and a rollback at round 60 took a bigram model from 29.3% to 19.8%.
That correction now follows the spent rounds. The lowest accuracy is then 28.2%, against 28.3% without a rollback.

**Cost.**
- A rollback no longer lowers the rate of a model that has converged. That bigram model ended at 32.4% with the low rate, and ends at 32.0% without a rollback.
- After a rollback to version 0, the momentum builds up over several rounds. Rounds 21 to 30 were within 0.3 points in six cases, and 1.3 to 3.2 lower in three with very large initial values.
- A job that 0.5.0 has already slowed stays so until a rollback to version 0, because its state does not show whether a pretrained tensor was unfrozen.

**Test.** `tests/unit/core/versions/test_random_tensors.py`, and `test_rollback_loses_no_accuracy_against_an_uninterrupted_job` in `tests/unit/core/privacy/test_private_optimizer.py`.
The test that required the low rate after a rollback passes in format 4, and [fails in format 5](private-job-at-full-rate-stays-below-its-best-accuracy.md).
