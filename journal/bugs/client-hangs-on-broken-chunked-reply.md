# A chunked reply with broken framing hung the Python SDK

Status: fixed

An independent tester (a model) found it. After a framing error in a body, aiohttp stops its read timeout and does not fail the reader.

The transport now has its own timeout for each read of a body, so the client fails over after 12 s.

Test: the conformance scenario `broken_chunks`.
