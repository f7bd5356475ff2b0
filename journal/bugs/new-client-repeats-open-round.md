# A new `DeviceClient` for each call trained one round again and again

Status: fixed

An independent tester (a model) ran the first example of docs/sdk.md in a loop, and it trained one open round 37 times. A new instance does not know the last completed round.

`DeviceClient` now asks for the ticket's status before its first round of each job, and skips a round that it has completed. That costs one request per instance and job. An `AsyncDeviceClient` has the attribute `completed_round_id` for this.

Test: `test_new_device_client_skips_a_completed_round` in `tests/integration/client/test_concurrent_calls.py`.
