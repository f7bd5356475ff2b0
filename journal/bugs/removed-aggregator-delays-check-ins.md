# Check-ins stall 20 minutes after the removal of the other aggregator

Status: fixed

An independent tester (a model) found it. Each new device's check-in took 2 s per job.

**Cause.** A check-in waited for its job's last unconfirmed census change, which no peer could confirm and which had expired from the heartbeat.

**Fix.** A check-in waits only for its own device's changes. Without a registered peer it has none.

**Cost.** An aggregator keeps one record per device that has recently changed the census.

**Test.** `test_check_in_does_not_wait_after_the_removal_of_all_peers` in `tests/state_machine/test_census_confirmation.py`.
