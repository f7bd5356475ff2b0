# A stored report went to a key holder that was no longer pinned

Status: fixed

An independent tester (a model) killed an app after `PersistentDevice` had stored its masked report, and restarted it with other `holder_keys`. It uploaded the report.

**Cause.** A stored update was checked against the pins only if it was plain.

**Fix.** `SecureDevice.check_stored_update` also verifies a stored descriptor's keys, and the device withdraws a report that fails. Kotlin checks each resumed assignment, and JavaScript stores no report.

**Test.** `test_stored_report_is_withdrawn_if_its_holder_is_not_pinned` in `tests/unit/client/test_client_secure.py`.
