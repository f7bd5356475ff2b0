# Counted scores got `round_abandoned`, and an archived round got no answer

Status: fixed

Three independent testers (models) found that the retry of counted scores got 409 once an evaluation 64 rounds later had replaced the receipts. One also found that the tickets of an archived round got 503 for good.

The aggregator took absent receipts for an abandoned round, and fetched manifests that were deleted.

Both now get the final error `outcome_expired`, with status 410, which every client reports as unknown.

Cost: a late upload to an archived round no longer learns that it was not counted. The JavaScript client of 0.5.0 throws on the new code, where it reported `failed` or `unknown`.

Test: `tests/integration/aggregator/test_expired_outcomes.py`.
