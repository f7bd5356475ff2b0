# A withdrawal serves a gated model to devices that its gate omitted

Status: open

An independent tester (a model) read this in the code, and the test reproduces it. A gate omits the devices that have another job's release. When that release is withdrawn and its job has no earlier one, they get the gated model, which none of them has scored.

**Cause.** A release does not store the devices that its gate omitted, so a read cannot skip it for them.

**Attempts.** Only [the rollout](rollout-reaches-unscored-devices.md) is refused. Refusing the withdrawal was rejected, because it would keep a harmful model in service.
A fix has to store the omitted routes in the release, and keep its predecessor for them. That changes reads and retention, and was not built.

**Test.** `test_withdrawal_serves_no_gated_model_to_omitted_devices` in `tests/integration/coordinator/releases/test_gate_recipients.py`, a strict expected failure.
