# The JavaScript client followed an http URL from an https entry URL

Status: fixed

An independent tester (a model) found it by reading. A misconfigured node could make the client send its token without TLS.

It now sends that path to the entry URL, as the other clients do.

Test: `test_javascript_does_not_send_its_token_without_tls` in `tests/unit/client/test_client_outcomes.py`.
