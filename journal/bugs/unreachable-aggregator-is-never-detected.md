# An aggregator that devices could not reach was never set aside, and no round published

Status: fixed

An independent tester (a model) cut one aggregator of three from devices with the documented timeout of 12 s. No version appeared in 140 s, and the aggregator stayed ready.

**Cause.** Every round was abandoned after 6 s. The evidence of unreachability was a redirect in an open round, and the devices failed over only after its end.

**Fix.** The leases are deleted. A round without its quorum ends [only at its deadline](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline), or once every invited device has reported.
That left a second case. A round that has its quorum without that aggregator still ends before the devices fail over, so it kept its shard and a third of the updates were lost in every round.
A request for an ended round at another aggregator now counts as a redirect at that round's opening. Any request that the owner has had since refutes it, so late apps cannot set a healthy node aside.

**Cost.** A hopeless round with a silent device takes its deadline instead of three budgets.

**Test.** `test_round_waits_for_devices_that_cannot_reach_their_aggregator` and `test_devices_that_fall_back_after_their_round_show_an_unreachable_aggregator` in `tests/state_machine/test_closing_from_arrivals.py`.
