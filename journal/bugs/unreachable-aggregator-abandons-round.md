# A round was abandoned after 6 s if devices could not reach one aggregator

Status: fixed

An independent tester (a model) cut one aggregator of three from the devices just after a round opened. The round was abandoned after 6 s of 150, with 35 to 38 receipts for a quorum of 45, while 16 to 19 devices were still uploading.

**Cause.** Renewals went to the unreachable owner, so those leases expired. The owner still answered the leader, which therefore trusted them.

**Fix.** The leases are deleted. A round without its quorum ends [only at its deadline](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline), or once every invited device has reported.

**Cost.** A hopeless round with a silent device takes its deadline instead of three budgets.

**Test.** `test_round_waits_for_devices_that_cannot_reach_their_aggregator` in `tests/state_machine/test_closing_from_arrivals.py`.
