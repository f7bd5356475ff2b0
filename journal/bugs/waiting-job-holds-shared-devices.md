# A job that could not continue held another job's devices

Status: fixed

Independent testers (models) found two cases on a real cluster.

- A finished routed job's evaluation had too few devices for its quorum. Only running jobs had a timeout, so it held the devices of its successor without end.
  Now any evaluation fails after `selection_timeout_seconds` and two periods, if it holds devices and its job is not running or shares them.
- A blocked job kept its invitations, and a job on the same 12 devices had gaps of up to 61 s. Devices now wait for a blocked job in only 10 s of every 40 s.
  It cannot be left out entirely, because it needs a cohort to learn that it can continue. It may therefore recover 30 s later.

The tests are `test_finished_routed_job_without_a_quorum_returns_its_devices` and `test_blocked_job_leaves_its_devices_to_another_job_and_recovers`.
