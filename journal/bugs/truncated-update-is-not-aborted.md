# A truncated update of 0.5.0 did not abort its assignment

Status: fixed

An independent tester (a model) found that Kotlin kept retrying with a negative `Content-Length` if the stored update was shorter than the server's `received_size`. `PersistentDevice` reported `unknown` without an abort, so the round waited for it.

An update that 0.5.0 stored has no digest. Kotlin now compares its size with `received_size`, and Python aborts if the server refuses the resumed body as truncated or malformed. JavaScript stores no update.

Cost: none.

Test: `test_truncated_update_of_0_5_0_is_aborted` in `tests/integration/client/test_kotlin_storage.py` and `test_persistent_device.py`.
