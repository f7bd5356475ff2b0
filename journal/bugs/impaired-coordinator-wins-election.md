# An impaired coordinator won an election, and then handed all its jobs to one successor

Status: fixed

Found in a full-size run of the portfolio. After a region's loss, a coordinator that had called itself `flapping` saw the leader's death 0.5 s before the others. It took the leadership, and handed it over 5 s later.
Its successor then led 15 of the 24 jobs, and its loop lagged by 0.16 s.

**Cause.** Only a coordinator that was still compiling left the first chance to the others. A job without a leader record follows the cluster's leader, also in the middle of a round.

**Fix.** An impaired coordinator waits one node timeout too.

**Cost.** If all survivors are impaired, the election takes 2 s longer.

**Test.** `test_impaired_coordinator_is_elected_only_if_no_other_can_be` in `tests/state_machine/test_unreachable_nodes.py`.
