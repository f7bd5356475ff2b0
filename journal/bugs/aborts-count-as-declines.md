# Ordinary aborts made a secure job repeat its base

Status: fixed

A developer (a model) found it while making the fault test's checks stricter. After a lost sum, a cohort that had been invited ahead missed its quorum by ordinary
aborts. The leader [repeated the base](secure-job-needs-rollback.md), which restarts the optimizer, although no device had declined it.

A device's abort does not say that it declines, so the leader counted every abort. It now counts at most the devices of that base's rounds that had ended
before the invitation, because a cohort has no device of a live round. The fix costs nothing.

The test is `test_aborts_of_a_cohort_that_is_disjoint_from_the_lost_sum_are_no_declines`.
