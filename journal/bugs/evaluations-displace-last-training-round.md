# Evaluations displaced the last training round

Status: fixed

Independent testers (models) found that 16 evaluation rounds cancelled `round_interval_seconds`, and postponed the expiry of a private job's sums.
Both start from the last training round, and a job's record keeps 16 rounds of any kind.

That list now always keeps the last training round, which needs no new field and costs nothing.
The test is `test_round_interval_outlasts_many_evaluation_rounds`.
