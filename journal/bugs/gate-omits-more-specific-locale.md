# A routed job's gate omitted phones that got its release

Status: fixed

An independent tester (a model) gated a model in `en`, while `en-gb` had no release. No en-GB phone scored it, the gate passed, and they loaded a model with twice their loss (3 of 3 runs).

**Cause.** The gate's fleet followed the training routes, in which `en-gb` takes those phones whether or not it has a release.

**Fix.** The fleet is the devices to which `route_release` would give the new release. Those that the job cannot invite form the group `omitted=more_specific_job`, and the refusal names the remedy.
[The options](../gate-groups.md#the-fleet-is-the-releases-recipients).

**Cost.** If the more specific job has 5% of that fleet, it needs a release first.

**Test.** `test_gate_needs_the_devices_of_a_more_specific_job_without_a_release` in `tests/integration/coordinator/releases/test_gate_recipients.py`.
