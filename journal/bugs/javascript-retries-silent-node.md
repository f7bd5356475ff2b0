# The JavaScript client fails over to the aggregator that has just timed out

Status: fixed

Found by an independent tester (a model).

**Trigger.** The entry URLs are aggregators, and the one in a device's stored slot stops responding. With N entry URLs, one in N such devices retries it, and treats the second timeout as an overload. The tester's devices had reached no live aggregator after 24 to 54 s, instead of after 12 s.

**Cause.** `#getFailoverUrl` in `examples/javascript/transport.mjs` selects the next entry URL even if that has the failed origin.

**Fix.** It skips the entry URLs with the failed origin. Python and Kotlin already did.

**Cost.** None.

**Tests.** `test_failover_after_a_timeout_selects_another_origin` in `tests/unit/client/test_javascript_transport.py`, and the conformance scenario `slot_failover` for all three clients. A client shuffles its entry URLs, so the scenario finds this bug only in some runs.
