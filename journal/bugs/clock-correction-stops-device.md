# A clock correction during a call stopped a device for that long

Status: fixed

An independent tester (a model) set a Kotlin app's clock back by 30 days while it trained, and the next call was 30 days later. `PersistentDevice` had the same mistake: both looked for a backward step only at the start of a call, and each save erased its trace.

Both now read every time from one function, which adds a stored offset so that the time never decreases.

Test: `test_clock_correction_during_*` in `tests/integration/client/test_kotlin_storage.py` and `test_persistent_device.py`.
