# An upgraded job no longer equals the request that created it

Status: fixed

A developer (a model) found it by reading, while adding format 5.

`have_equal_settings` decides whether a repeated `job create` is the same request. It compared `initial_format_version`,
which an upgrade sets and no request has, so every upgraded job differed. It now ignores that field.

`test_upgraded_job_still_equals_its_request` in `tests/unit/core/records/test_migrations.py` covers it.
