# A valid portfolio overflowed its entry job's record

Status: fixed

An independent tester (a model) applied 255 routes that each excluded 12 app versions. The dry run passed, and job 211 got status 500. The entry job then published nothing, and could not release.

**Cause.** The entry job has a copy of each route's targeting. Routes, rounds and releases shared one limit, which only the encoder checked.

**Fix.** [Each part has its own limit](../job-records.md#room-for-rounds-and-withdrawals), which commands and the plan check. Any other oversized write is refused with `oversized_body`.

The first version of the routes' limit counted the IDs of the routed jobs that had released. A second tester (a model) created 245 routes, of which 234 then could not release. Each route now reserves that room.

**Cost.** A new or longer `[targeting]` table is limited to 4 KiB, where the whole configuration's 16 KiB applied.

**Test.** `tests/unit/coordinator/test_record_sizes.py`, and `test_routes_that_overflow_the_entry_job_are_refused_before_any_write` in `tests/integration/cli/test_apply.py`.
