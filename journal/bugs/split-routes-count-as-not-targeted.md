# A gate refuses a better model if two routes together cover the entry job's arm

Status: fixed

An independent tester (a model) gave the entry job the English devices of the arm 0 to 40, and two routes of that experiment the Hindi devices of 0 to 20 and 20 to 100.
The cohort was uniform, but the gate refused with `omitted=not_targeted has 27.5% of the fleet`.

**Cause.** Since [an earlier fix](entry-arm-skews-evaluation.md), the routed devices outside the entry job's arm counted as represented only if a single route covered that arm.

**Fix.** The routes that match a device may cover the arm together. The census assigns such devices to them in proportion to their parts of it.

**Cost.** None.

**Test.** `test_conditional_arm_is_omitted_unless_invited_devices_represent_it` in `tests/state_machine/test_evaluation_cohorts.py`.
