# After a departure, a reopened round ended before its devices repeated their uploads

Status: fixed

An independent tester (a model) disconnected the devices that waited for later rounds, and paused an aggregator at the close. The round reopened, closed again within a second, and was abandoned after 4.5 s of 60.

**Cause.** After a departure, only devices that a live aggregator had seen counted as possible updates.

**Fix.** A departure cancels invited cohorts, and no longer affects the open round. A round without its quorum ends [only at its deadline](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline), or once every invited device has reported.

**Cost.** A hopeless round with a silent device takes its deadline instead of three budgets.

**Test.** `test_departure_of_later_cohorts_does_not_end_the_open_round` in `tests/state_machine/test_closing_from_arrivals.py`.
