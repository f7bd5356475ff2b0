# One large update cost a secure job of plain averaging two sums

Status: fixed

An independent tester (a model) had one of 100 devices send a single update with 100 times the usual norm. That round [was abandoned](lowered-clip-norm-shortens-secure-step.md),
its retry failed for its rounding error, and the job waited for a rollback.

The retry's clip norm just resolved a mean norm that included the large update. It now resolves half of [a trimmed mean norm](median-retry-blocks-new-job.md), or else that mean, if that clips no update.

The retry has less margin for a further rise. If one update is so large that 32 bits cannot serve both cases, the retry assumes that it recurs. If it does not, a small fleet
[still waits for a rollback](secure-job-needs-rollback.md).

The test is `test_retry_resolves_a_smaller_cohort_with_or_without_the_large_update`.
