# A coordinator never restarts etcd, or never stops, if a call times out at that moment

Status: fixed

A new test of concurrent starts hung in one of three runs on busy cores. The member's etcd was gone, and its supervisor still counted.

**Cause.** When etcd exits or the node stops, the supervisor cancels the tasks that poll etcd, and waits for them. If aiohttp's total timeout expires in the same loop iteration,
aiohttp 3.14 raises `TimeoutError` and discards the cancellation. The task took that for a failed call and polled forever. A member without a quorum is always inside such a call.

**Fix.** `EtcdAdmin` uses `asyncio.timeout`, which keeps the cancellation. So do the webhook's loop and the control run, whose `asyncio.wait_for` has the same flaw in Python 3.11.
Every other total timeout is in a task that ends after one request.

**Cost.** None.

**Test.** `test_call_is_cancelled_in_the_loop_iteration_of_its_timeout` in `tests/unit/etcd_supervisor/test_etcd_admin.py`. The other two places have no test of their own.
