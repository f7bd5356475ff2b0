# Widely spread norms can cost a secure job of plain averaging two sums

Status: open

This is what remains of [a find](median-retry-blocks-new-job.md) of an independent tester (a model). With `max_example_count = 10000`, 5 examples per device and log-normal norms
with a sigma of 1.5, the retry fails in 6 of 48 simulated jobs. A small fleet then [waits for a rollback](secure-job-needs-rollback.md). No wrong version is published.

The retry's clip norm must exceed every norm and still resolve their mean in 32 bits. Weights far below `max_example_count` narrow that range, and the first sum does not predict the next norms.
Five rules for the clip norm were implemented and simulated. Each failed in at least 4 of the 48 jobs.

The proposed fix is to scale the retry for the weights in the failed list, not for `max_example_count`, which would gain 11 bits here. It was not attempted: a heavier list could overflow,
so it needs a new check before the endorsement. A lower `max_example_count` has the same effect.

The test is `test_retry_tolerates_a_norm_far_above_those_of_the_first_sum`.
