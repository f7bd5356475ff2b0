# A key holder with a damaged SQLite schema shows as ready

Status: open

An independent tester (a model) flipped a bit in a column's name. The holder stayed ready but endorsed nothing, so stopping another holder stalled the job.

**Cause.** That damage gives `SQLITE_ERROR`, which the holder does not count as damage. No fix has been tried.

**Test.** `test_damaged_column_name_fails_the_health_check` in `tests/unit/test_damaged_endorsement_count.py`.
