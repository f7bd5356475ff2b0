# A new routed job's gate ignores that its entry job's census is lost

Status: fixed

An independent tester (a model) found it. Half of a fleet checked in at an entry job and went offline, and all aggregators restarted. The gate of a new routed job passed without that half.

**Cause.** A routed job's census includes its entry job's, but only its own was checked for a loss.

**Fix.** The aggregators and the leader check both.

**Cost.** After a loss, a new routed job's gates refuse as long as its entry job's do.

**Test.** `test_new_routed_job_has_no_census_while_that_of_its_entry_job_is_lost` in `tests/state_machine/test_census_confirmation.py`.
