# The Kotlin client reports `NOT_COUNTED` for a published update

Status: open

Found by an independent tester (a model).

**Trigger.** An upload is counted but its reply is lost, and a proxy returns its own error page with status 409 until the retries end. The outcome should be `UNKNOWN`, as it is with status 502. By the code, status 422 has the same effect.

**Cause.** `completeAssignment` and `finishRound` in `Round.kt` take these statuses as conclusive without checking `isRetryable`, which is true for a response without an aggregator's error body.

No fix has been tried yet.

**Test:** `test_error_page_with_status_409_is_not_conclusive` in `tests/integration/client/test_kotlin.py`, an expected failure.
