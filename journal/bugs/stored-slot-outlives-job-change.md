# A device sleeps until its stored slot although its named jobs have changed

Status: open

Found by an independent tester (a model).

**Trigger.** An app with stored slots names a further job or query. `PersistentDevice` and the Kotlin client do not check in until the earlier jobs' next slot: 59 to 84 s in the tester's runs, and up to hours in a large fleet.

**Cause.** Both clients store the wake time separately from the slots, and return because of it before they compare the named jobs or the entry URLs (`run_call` in `client/persistent.py`, and `DeviceClient.kt`).

No fix has been tried yet.

**Test:** `test_persistent_device_checks_in_after_its_named_jobs_change` in `tests/unit/client/test_stored_slots.py`, an expected failure. It covers only Python.
