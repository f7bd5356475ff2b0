# A withdrawal served a gated model to devices that its gate omitted

Status: fixed

An independent tester (a model) read this in the code, and the test reproduced it. A gate omits the devices that have another job's release. When that release was withdrawn and its job had no earlier one, they got the gated model, which none of them had scored.

**Cause.** A release did not store the devices that its gate omitted, so a read could not skip it for them.

**Fix.** It [stores them](../release-routing.md#a-gated-release-stores-whom-it-omitted), and they get the last release that did not omit them. A later gate compares with that one too.

**Cost.** The field `omissions` in format 7. The earlier release stays `remaining`, so a restore needs `--withdraw-release`, and it counts among the 16. A gated release of 0.6.0 has no such record.

**Test.** `test_withdrawal_serves_no_gated_model_to_omitted_devices` in `tests/integration/coordinator/releases/test_gate_recipients.py`, and `test_gated_release_reaches_only_the_devices_that_it_reached_at_first`.
