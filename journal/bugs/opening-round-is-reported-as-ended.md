# An aggregator answered "round 6 has ended" just as that round opened

Status: fixed

An independent tester (a model) saw this retryable error.

**Cause.** An aggregator polls for a round's plan before the opening. A failed poll stays in the cache for one iteration of the event loop, so both a check-in and its retry could get that error.

**Fix.** The retry bypasses the cache, at the cost of one etcd read.

**Test.** `test_round_loads_after_a_prefetch_that_preceded_its_opening` in `tests/state_machine/test_regressions.py`.
