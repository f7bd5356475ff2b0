# A private secure job from 0.5.0 divides its mean by `slice_count`

Status: fixed

A developer (a model) recorded this remainder of [a fix](private-secure-slices-shorten-mean.md). It shortens the steps of an optimizer that does not normalize, such as `average`.
A job that is created during the upgrade has it too, if it later gets such an optimizer or more slices. The privacy guarantee holds.

**Failed attempt.** A prototype applied the factor from the upgrade on, at round 30 of 60. The noise grows by that factor too, and a private round cannot be repeated.
The table has the final distance to the optimum of a noisy quadratic with 4 slices and a quorum of 60. It starts at 2. Each is one run, without a cluster.

| Optimizer | Kept | Prototype |
|---|---|---|
| `average` | 1.97 | 6.73 |
| `average` with a rate of 4 | 6.71 | 26.92 |
| `adam` | 1.13 | 1.34 |
| `whitened` | 1.39 | 1.38 |

Dividing the job's rate to match would give today's steps again.

**Fix.** From format 6 on, every job has the factor ([secure-rules](../secure-rules.md)). The table's cost is that of a new job with the same settings, and the changelog names the learning rate to remove.

**Test.** `test_upgraded_private_job_has_the_step_of_a_new_one` in `tests/unit/core/secure/test_secure_encoding.py`.
