# A rollout reached devices that the gate had omitted

Status: fixed

An independent tester (a model) staged a gated release at 1% while German phones had a release of their own, withdrew that one, and raised the percentage to 100. All 20 German phones loaded a model with four times their loss.

**Cause.** Only the creation of a release checked its recipients.

**Fix.** An evaluation stores the highest percentage of each scope that overrides the job. A gated rollout is refused if one of them has fallen, or if the evaluation is no longer stored.
[The options](../gate-groups.md#the-fleet-is-the-releases-recipients). A withdrawal alone [had this effect too](withdrawal-serves-unscored-release.md) at the current percentage.

**Cost.** The optional field `override_percentages` in format 7, with about 17 bytes per scope. The refusal also occurs if a release on a wider route has replaced the omitted devices' release. A gate of 0.6.0 has no such field, and its rollout is not checked.

**Test.** `test_rollout_is_refused_once_omitted_devices_lose_their_release` in `tests/integration/coordinator/releases/test_gate_recipients.py`.
