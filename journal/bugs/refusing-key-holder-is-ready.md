# A key holder that refused every device showed as ready

Status: fixed

An independent tester (a model) rotated the enrollment key without restarting two holders. Every round was abandoned, and `node list` and the alerts
showed nothing, because the coordinators checked only a holder's signing key.

A holder that has refused 8 devices in a row now states the cause in its status, until it accepts a report. The coordinators then show it as not ready.

The test is `test_holder_that_refuses_every_device_is_not_ready` in `tests/integration/key_holder/test_key_holders.py`.
