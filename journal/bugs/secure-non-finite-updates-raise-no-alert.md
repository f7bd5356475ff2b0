# NaN updates raised no alert in a secure job

Status: fixed

An independent tester (a model) made 10 of 30 devices return NaN. A plain job fired `RookflUpdatesRefused`, and a secure job fired nothing.

Only the device can check a masked delta, and its abort had a cause only for an outlier. All three clients now send
`Rookfl-Abort-Cause: non_finite_update`, which the aggregator counts once per ticket in `rookfl_request_errors_total`. Release 0.5.0 ignores the cause.
The alert's rule also omitted `invalid_example_count`, and now includes it.

Cost: servers learn that a device's delta was not finite. Apps with the SDK of 0.5.0 still abort without a cause.

Tests: `test_non_finite_update_is_counted_once_per_ticket` in `tests/integration/key_holder/test_secure_rounds.py`,
`tests/integration/client/test_client_reports.py` for Kotlin and JavaScript, and `deploy/prometheus/alerts_test.yml`.
