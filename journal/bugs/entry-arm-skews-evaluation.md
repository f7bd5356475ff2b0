# An evaluation has a wrong mean if its entry job trains only an arm

Status: fixed

An independent tester (a model) gave the entry job the arm 0 to 20, and routed half of the fleet by locale. An evaluation gave 2.68 [2.56, 2.80] for a true mean of 2.

**Cause.** All routed devices were candidates, but only a fifth of the others.

**Fix.** A device of a route with conditions now evaluates only if it is in the entry job's arm, which is a random sample of the whole fleet.
A second tester found that the census then overlooked another arm's devices that the entry job does not target. They now count as `omitted`, unless a route has such devices in the entry job's arm.

**Cost.** Such an evaluation has fewer candidates, and needs its quorum within the arm.

**Test.** `test_entry_job_with_an_arm_invites_routed_devices_by_their_share` in `tests/state_machine/test_evaluation_cohorts.py`.
