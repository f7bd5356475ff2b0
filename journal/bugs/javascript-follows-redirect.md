# The JavaScript client follows an HTTP redirect with its ticket

Status: open

Found by an independent tester (a model).

**Trigger.** A misconfigured TLS proxy answers requests for `update_url` with status 307 and a plain HTTP origin. That origin receives `Rookfl-Ticket` without TLS. `fetch` removes `Authorization`, which any use of the ticket needs. The update did not leak on Node 20.20, but only because that version fails to resend a binary body. Python and Kotlin refuse redirects.

**Cause.** `sendRequest` in `examples/javascript/transport.mjs` does not set the `redirect` option of `fetch`.

No fix has been tried yet.

**Test:** `test_ticket_is_not_sent_to_the_target_of_a_redirect` in `tests/unit/client/test_javascript_transport.py`, an expected failure. Both of its origins use plain HTTP.
