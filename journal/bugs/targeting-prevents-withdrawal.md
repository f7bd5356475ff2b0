# With 2 KB of targeting, no release could be created or withdrawn

Status: fixed

An independent tester (a model) targeted a job at 120 phone models. After the upgrade from d4def0b, `release withdraw` and `release create` got status 500, and phones kept the model.

**Cause.** Each release command stores a webhook event, which has the targeting twice and was limited to 4 KiB.

**Fix.** An event may have 64 KiB, which holds any release that [the records' limits](../job-records.md#room-for-rounds-and-withdrawals) or 0.6.0 allowed.

**Cost.** A job's 128 events can take more of etcd's space, in proportion to its targeting.

**Test.** `test_long_targeting_fits_the_events_of_a_release_and_its_withdrawal` in `tests/integration/coordinator/test_webhook.py`.
