# Clients reported the outcome of another request

Status: fixed

Found by reading the clients, after an independent tester (a model) saw JavaScript report uncounted updates as `accepted`.

- JavaScript took any receipt of the ticket for its own, reported `aborted` for an outlier whose reply was lost, and `failed` after a refusal that says nothing about earlier attempts. It also accepted a version below `highest_version`.
- Python's second `upload_update` call with one update ID raised `RefusalError` after `invalid_ticket`, as with a retired ticket key, although the first call was counted.
- Another tester restarted a `PersistentDevice` with pinned key holders. It refused its own stored plain update, which was published. It now aborts, and reports the reply.
- JavaScript threw on `outlier_update` and on an example count of 0, which ended the app's loop. They now give `failed` and `aborted`.
- Kotlin counted an `InterruptedException` against an evaluated model, and now rethrows it.
- Kotlin and JavaScript took a proxy's JSON with status 200 for a reply.

A client now compares the receipt's update ID, reports `unknown` unless the refusal has status 409 or 422, and retries a reply without one of the protocol's statuses.

Test: `tests/unit/client/test_client_outcomes.py`, `test_stored_plain_update_is_withdrawn_once_keys_are_pinned`, `test_interruption_does_not_count_against_a_model` and the conformance scenario `foreign_replies`.
