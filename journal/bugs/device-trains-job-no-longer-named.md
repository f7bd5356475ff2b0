# A resumed round ignored that the app no longer names its job

Status: fixed

An independent tester (a model) restarted a Kotlin app without `otherJobIds`, and it trained and uploaded the stored round. `PersistentDevice` did not train, but sent a stored update.

Both now abort the round. If the update was already counted, they report its receipt.

Test: `test_*_no_longer_named*` in `tests/integration/client/test_kotlin_storage.py` and `test_persistent_device.py`.
