# A damaged stored update was uploaded and published

Status: fixed

An independent tester (a model) found it. After one bit of the stored body had flipped between two calls, Kotlin and `PersistentDevice` uploaded it, and the version had -1 instead of +1. Without the file, every later `PersistentDevice.run_round` raised `FileNotFoundError`.

The state held no digest of the update. Both clients now store a digest that covers the body, the update ID, the example count and the metrics. If it differs or the file is unreadable, they abort the assignment, and still report an update that was already counted as accepted. They do not train again for that ticket, because a server may hold part of the first body. JavaScript stores no update.

Cost: one SHA-256 pass when the update is stored, and one per resumed call in Python or per upload attempt in Kotlin. An update that 0.5.0 stored has no digest, and is sent unverified.

Test: `test_stored_update_is_verified` in `tests/integration/client/test_persistent_device.py` and `test_kotlin_storage.py`.
