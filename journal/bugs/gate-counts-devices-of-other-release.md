# An entry job's gate counted phones that never got its release

Status: fixed

An independent tester (a model) saw a gate refuse a model that halved the loss of all its recipients, because German phones, which had their own release, found it worse.
Their gain could also outweigh harm to recipients below 5% of the fleet.

**Cause.** An entry job's evaluation invites all routed devices.

**Fix.** The comparisons of `--gate` invite only the release's recipients, also if the others train the entry job. Another evaluation records their share, and from 5% on no release can use it.

**Cost.** The recipients alone must fill the job's quorum. In such a job, `--evaluation` takes only a gate's comparison, so the 0.6.0 client cannot gate there. An app from before 0.6.0 declares its locale only in check-ins,
and is omitted although it gets the entry job's release.

**Test.** `test_gate_omits_the_devices_that_keep_another_release` in `tests/integration/coordinator/releases/test_gate_recipients.py`.
