# Rounds were abandoned while one aggregator could not load their base model

Status: fixed

An independent tester (a model) cut one aggregator's requests to its peers between two rounds. The next round was abandoned after 7.5 s of 60, before that aggregator's members had their assignments.

**Cause.** A lease started with the assignment. Members without one were covered for three budgets, and needed about 8 s to move.

**Fix.** The leases are deleted. A round without its quorum ends [only at its deadline](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline), or once every invited device has reported.

**Cost.** A hopeless round with a silent device takes its deadline instead of three budgets.

**Test.** `test_silent_late_devices_are_counted_in_the_first_attempt` and `test_missed_quorum_with_silent_devices_costs_the_deadline` in `tests/state_machine/test_closing_from_arrivals.py`.
