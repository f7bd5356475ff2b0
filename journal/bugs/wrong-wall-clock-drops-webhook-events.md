# A wrong wall clock dropped webhook events without an attempt

Status: fixed

Found by an independent tester (a model). The leader's clock was 25 hours ahead.

**Cause.** An event's age was the difference of two nodes' wall clocks.

**Fix.** Events store the cluster time.

**Cost and limits.** An event that a coordinator up to 0.5.0 queued still ages by the wall clock.

**Test.** `tests/integration/coordinator/test_webhook.py::test_event_is_sent_by_a_leader_whose_clock_is_a_day_ahead`.
