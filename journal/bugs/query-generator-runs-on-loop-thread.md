# A query function that is a generator runs on the event loop's thread

Status: fixed

Found by an independent tester (a model).

**Trigger.** An app passes a generator function to `DeviceClient.run_query`, which promises to call it on the calling thread. One that reads the app's SQLite connection raises `sqlite3.ProgrammingError`. A function that returns a list works.

**Cause.** The calling thread only creates the generator. `compute_answer` in `client/queries.py` then iterates it on the event loop, which a slow generator also blocks.

**Fix.** `collect_values` calls the function and iterates its result on one thread: the caller's for `DeviceClient`, and a worker thread for the asynchronous clients. That covers any lazy iterable, such as a database cursor. Kotlin reads its values on the calling thread, and JavaScript has no queries.

**Cost.** One more list of the values.

**Test:** `test_blocking_client_iterates_a_generator_on_the_calling_thread` in `tests/integration/key_holder/test_queries.py`.
