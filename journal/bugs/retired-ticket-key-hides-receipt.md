# A counted update gets `invalid_ticket` once its ticket key is retired

Status: open

The [design of the rotation](../signing-keys.md) noted it. A retry should get the same receipt. It gets status 403, which rules out no earlier request, so clients report an unknown
outcome. Without `--force`, the key is retired an hour after the activation at the earliest.

An aggregator verifies the ticket before it looks for a receipt, and a retired key may have leaked. A fix may exist and was not tried: the device's token and the
URL's round determine the pseudonym, so a receipt could be looked up without the ticket.

A restore has the same effect, because it changes the salt of the job's ticket keys. The lead that an evaluation's ticket then gets `round_abandoned` was false.

Tests, in `tests/integration/test_expired_outcomes.py`: `test_receipt_is_repeated_after_the_ticket_key_is_retired`, and
`test_restore_does_not_deny_the_scores_of_an_earlier_ticket`, which passes.
