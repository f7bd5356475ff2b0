# A small fleet's secure job waits for a rollback after a lost sum

Status: open

The [review](../secure-aggregation-review.md) found it. Devices decline a base once the key holders have endorsed a list with their reports.
If that attempt fails and too few other devices exist, the job is `blocked` and names the rollback, which is now
[safe](two-sums-of-one-model.md). It does not continue by itself.

Two fixes were designed and rejected. A rollback by the leader would publish versions that no round or operator produced, and one faulty app
could use up `max_version` with them. Key holders that keep their counts would break the devices' guarantee against a second sum.

The test is `test_job_continues_after_a_released_sum_was_unusable` in `tests/integration/test_secure_rounds.py`.
