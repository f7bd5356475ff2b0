# The asynchronous clients hung if `train` raised `StopIteration`

Status: fixed

An independent tester (a model) found it. An asyncio future cannot hold that exception, and only the blocking client converted it.

All clients now share the conversion to `RuntimeError`.

Test: `test_stop_iteration_aborts_the_round_and_propagates` in `tests/integration/client/test_concurrent_calls.py`.
