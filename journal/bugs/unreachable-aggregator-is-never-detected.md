# An aggregator that devices could not reach was never set aside, and no round published

Status: fixed

An independent tester (a model) cut one aggregator of three from devices with the documented timeout of 12 s. No version appeared in 140 s, and the aggregator stayed ready.

**Cause.** Every round was abandoned after 6 s. The evidence of unreachability was a redirect in an open round, and the devices failed over only after its end.

**Fix.** The leases are deleted. A round without its quorum ends [only at its deadline](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline), or once every invited device has reported.

**Cost.** A hopeless round with a silent device takes its deadline instead of three budgets.

**Test.** `test_round_waits_for_devices_that_cannot_reach_their_aggregator` in `tests/state_machine/test_closing_from_arrivals.py`.
