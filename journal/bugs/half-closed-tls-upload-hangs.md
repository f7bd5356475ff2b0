# An upload hung after the server had half-closed its TLS connection

Status: fixed

An independent tester (a model) saw it once. It repeats if the body fits in the client's buffers, and the peer closes its side without reading: the request had not ended after 100 s. aiohttp stops its read timeout at the end of the stream, while TLS still waits to flush the body.

The transport now has its own timeout from the end of the body to the response's headers.

Test: `test_half_closed_tls_connection_times_out` in `tests/unit/client/test_client_half_close.py`.
