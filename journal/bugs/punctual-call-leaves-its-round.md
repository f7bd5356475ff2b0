# A call that started on time left the round that selected it

Status: fixed

Found by reading, in Kotlin and `PersistentDevice`. A call is scheduled for its slot minus the maximum wait, so it had no time left after the first `pending` or `invited`.

The wait now restarts at the first check-in that is not rejected. A call can therefore wait twice as long.

Test: `test_punctual_call_stays_for_its_round` in `tests/integration/client/test_kotlin_storage.py` and `test_persistent_device.py`.
