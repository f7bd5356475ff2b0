# The Kotlin client reports `NOT_COUNTED` for a published update

Status: fixed

Found by an independent tester (a model).

**Trigger.** An upload is counted but its reply is lost, and a proxy returns its own error page with status 409 until the retries end. The outcome should be `UNKNOWN`, as it is with status 502. By the code, status 422 has the same effect.

**Cause.** `completeAssignment` and `finishRound` in `Round.kt` take these statuses as conclusive without checking `isRetryable`, which is true for a response without an aggregator's error body.

**Fix.** Both read `refusalStatus`, which only an aggregator's final refusal has. After a proxy's 409, the client now also sends its abort, whose reply can be the receipt. Python tests the error's code and JavaScript tests `retryable`, so neither had the bug. The servers never see the page, so they cannot help installed apps.

**Cost.** None.

**Tests.** `test_error_page_of_a_proxy_is_not_conclusive` in `tests/integration/client/test_kotlin.py`, with statuses 409 and 422. The conformance scenario `proxy_conflict` requires every client to ask again after such a page. It does not see a program's reported outcome, so the earlier Kotlin client passes it.
