# The JavaScript client follows an HTTP redirect with its ticket

Status: fixed

Found by an independent tester (a model).

**Trigger.** A misconfigured TLS proxy answers requests for `update_url` with status 307 and a plain HTTP origin. That origin receives `Rookfl-Ticket` without TLS. `fetch` removes `Authorization`, which any use of the ticket needs. The update did not leak on Node 20.20, but only because that version fails to resend a binary body. Python and Kotlin refuse redirects.

**Cause.** `sendRequest` in `examples/javascript/transport.mjs` does not set the `redirect` option of `fetch`.

**Fix.** `redirect: "manual"`. A redirect is then a response without an error body, so it is retried at another entry URL, as in the other clients. With `"error"`, a redirect that took over 2 s would count as a timeout.

**Cost.** An app whose entry URL only redirects must name the target. Servers never redirect, and a redirect to another origin lost the token anyway.

**Tests.** `test_ticket_is_not_sent_to_the_target_of_a_redirect` in `tests/unit/client/test_javascript_transport.py`, and the conformance scenario `proxy_redirects` for all three clients.
