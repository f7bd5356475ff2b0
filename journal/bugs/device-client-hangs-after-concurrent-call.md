# A second call hung a blocking client

Status: fixed

An independent tester (a model) called `get_release` while another thread was in `run_round`. The second call replaced the queue that the first was waiting on. Threads could not share a `BlockingOperatorClient` either.

Each call now has its own queue, and concurrent calls share the event loop. A lock would have made a release wait for a round. `close` refuses while a call is in progress.

A download of the file that was being prefetched appended to the same buffer, so both failed their digest check and retried. They now take turns.

Test: `tests/integration/client/test_concurrent_calls.py`.
