# A counted update got `invalid_ticket` once its ticket key was retired

Status: fixed

A developer (a model) noted it in the [design of the rotation](../signing-keys.md). A retry should get the same receipt. It got status 403,
so clients reported an unknown outcome. A restore had the same effect, because it changes the salt of the job's keys.

**Cause.** An aggregator verified the ticket before it looked for a receipt.

**Fix.** A retired key may have leaked, so its ticket still authorizes no upload and no abort. Its claims only locate the record, and the pseudonym
must be the one that the device's token and the URL's round give. A committed receipt is returned, and every other outcome stays `invalid_ticket`.
A restored job keeps its earlier salts for this comparison.

**Cost and limits.** The job's record grows by 34 bytes per restore. A restore cannot return what the backup lacks: the receipts of later rounds,
and those of evaluations. With another `cluster.key`, no pseudonym matches. Clients then report an unknown outcome.

**Tests.** In `tests/integration/aggregator/test_expired_outcomes.py`: `test_receipt_is_repeated_after_the_ticket_key_is_retired` and
`test_receipt_is_repeated_after_restores`. `test_secrets_rotate_without_losing_a_round` expected the 403 for a counted update, and now expects it for a new upload.
