# After a rollback, a converged private job with `fine_tune = false` stays below its best accuracy until its rate decays

Status: open

**Partial fix.** Format 6 [averages the iterates](../private-averaging.md). `test_only_a_rollback_to_version_0_resumes_the_large_steps` in `tests/unit/core/privacy/test_private_optimizer.py` passes with unchanged limits:
it does not dip, and ends 0.55 below the best accuracy. But its seed was among those that chose the settings, and three of nine others still dip by 1.6 to 1.9.
`test_converged_job_does_not_dip_after_a_rollback` has two of them, as expected failures.

The rest describes format 5.

A reviewer (a model) found that [an earlier fix](private-job-stops-learning-after-rollback.md) had moved a test to format 4, whose limits format 5 misses.
After a rollback at round 60, a small bigram model dips by 1.06 points (limit 1), and has 29.53% at round 100 (limit 31.46%).

**Cause.** The model has converged, and the full rate adds noise, as it does without a rollback. Format 4 passes because a rollback drops its rate to 1%, which stalls a job that has not converged.

**Failed attempts.** Each prototype multiplied the step by a factor after a restart. "Doubling" starts at 5% and doubles whenever a release agrees significantly with the earlier ones.
The last two columns are the final accuracy of a 32,000-parameter bigram model after 200 rounds, with noise of 0.1 per value on a mean of norm 1. Each is one run, without a cluster.

| Factor | Dip | Round 100 | Restart at round 2 | At round 60 |
|---|---|---|---|---|
| 1 (kept) | 1.06 | 29.53 | 51.5 | 52.7 |
| 1/4 | 0 | 32.41 | 31.9 | 45.0 |
| Doubling, else divided by 1.3 | 0 | 32.33 | 36.9 | 42.2 |
| Doubling, else constant | 0 | 32.11 | 49.5 | 48.4 |
| Doubling, else 2% more | 0 | 30.60 | 49.7 | 48.8 |
| Doubling, else 4% more | 0.31 | 29.90 | 49.7 | 49.6 |
| Doubling, else 8% more | 1.89 | 29.68 | 50.1 | 50.2 |

Every rule that meets the limits costs the noisy job 2 to 20 points at the end of its budget, and a crash alone can cause that restart. The small model recovers as its rate decays.
"Doubling, else constant" came closest: with a fifth of the noise or less, it lost at most 0.1 points.

Keeping the optimizer's moments across the rollback also misses the second limit, as the job does without a rollback (one run each):

| Kept state | Dip | Round 100 |
|---|---|---|
| First moment | 0.30 | 29.68 |
| Second moment and Gram matrices | 2.09 | 30.60 |
| All | 0.96 | 30.37 |
| No rollback | 0.96 | 30.37 |

The moments depend only on noised releases, so they cost no privacy. But they would carry the discarded rounds' steps into the restored model.
