# A device sleeps until its stored slot although its named jobs have changed

Status: fixed

Found by an independent tester (a model).

**Trigger.** An app with stored slots names a further job or query. `PersistentDevice` and the Kotlin client do not check in until the earlier jobs' next slot: 59 to 84 s in the tester's runs, and up to hours in a large fleet.

**Cause.** Both clients store the wake time separately from the slots, and return because of it before they compare the named jobs or the entry URLs (`run_call` in `client/persistent.py`, and `DeviceClient.kt`).

**Fix.** The wake time is stored with the named jobs and the entry URL for which it was set, and is discarded when they differ. A backoff after an overload stays, since it concerns the link. Comparing only the stored slots would have missed two further cases:

- A rejection without slots, such as that of a device outside a job's targeting, has a long `retry` window.
- A running `DeviceClient` discarded its slots, but then waited for the same reply's `retry` window.

JavaScript fixes its jobs at construction and stores no wake time. The servers cannot help, because the device sends nothing.

**Cost.** A state from 0.6.0 names no jobs for its wake time. It keeps its slots, but a device without slots checks in early once.

**Tests.** `tests/unit/client/test_stored_slots.py`, and `test_stored_delay_ends_when_the_jobs_or_the_entry_urls_change` in `tests/integration/client/test_kotlin.py`. The conformance contract has no restart.
