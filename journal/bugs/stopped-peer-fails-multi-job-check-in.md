# A check-in with many jobs times out while the other aggregator is stopped

Status: fixed

An independent tester (a model) found it. The first check-in with 16 jobs got status 503 after 8 s.

**Cause.** It waited for one heartbeat per job, in sequence.

**Fix.** It records the device in all jobs, and then waits once.

**Cost.** None.

**Test.** `test_check_in_waits_once_for_all_of_its_jobs` in `tests/state_machine/test_census_confirmation.py`.
