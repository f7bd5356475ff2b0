# A round was abandoned while all of its JavaScript devices were training

Status: fixed

An independent tester (a model) ran the README's synchronous training function for 30 s. The round was abandoned after 6.2 s of 150.

**Cause.** The client declared `renews_lease`, and renewed with a timer, which cannot fire during a synchronous function.

**Fix.** The leases are deleted. A round without its quorum ends [only at its deadline](../closing-from-arrivals.md#a-round-fails-only-at-its-deadline), or once every invited device has reported.

**Cost.** A hopeless round with a silent device takes its deadline instead of three budgets. The fix is on the servers, so it covers installed apps.

**Test.** `test_javascript_device_with_a_blocked_event_loop_is_counted` in `tests/integration/client/test_late_devices.py`.
