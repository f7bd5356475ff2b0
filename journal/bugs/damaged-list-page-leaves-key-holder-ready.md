# A key holder with a damaged page of `lists` reported readiness, but endorsed nothing

Status: fixed

An independent tester (a model) flipped one bit in `endorsements.sqlite`. `rookfl node list` gave no warning, and the job stalled when a second holder stopped.

**Cause.** The health check read one row of `counts`, and a failed endorsement was not remembered.

**Fix.** Once SQLite reports corruption or a stored row cannot be decoded, the holder is not ready, [also after a restart](damaged-schema-leaves-key-holder-ready.md), and names the remedy. Temporary errors are not remembered.

**Cost.** Damage shows at the first request that reads it, and not before. The holder is then unready for all jobs.

**Test.** `test_damage_that_fails_an_endorsement_fails_the_health_check` in `tests/unit/key_holder/test_damaged_endorsement_count.py`.
