# After a long wait for storage, one failed fetch abandoned the round

Status: fixed

An independent tester (a model) let a sealed round wait over 60 s for disk space, and added space while the leader could not reach
the aggregators. The leader abandoned the round, although the other coordinators could have published it.

**Cause.** The 30 node timeouts for fetching counted from the seal. Reading found the same mistake in `JobSupervisor`: its 30 node
timeouts for an unexpected error included any wait before that error.

**Fix.** Each coordinator adds up the time between its own failed fetches, over all its terms, and one gap counts for at most 10 node
timeouts. It resigns long before the total reaches 30. The supervisor counts only consecutive unexpected errors.

**Cost.** If no coordinator reaches the holders, the round is abandoned somewhat later, because the leadership rotates meanwhile.

**Tests.** The two `test_wait_for_storage_does_not_count_toward_...` in `tests/state_machine/test_round_survival.py`.
