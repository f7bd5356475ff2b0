# A gate refuses because an entry job's small arm undersamples its own devices

Status: fixed

A developer (a model) found it by reading [the fix for mixed routes](gate-refuses-mixed-routes.md). It was reproduced on the virtual clock, and not on separate processes.
The entry job had the arm 0 to 2, and another experiment routed the arm 0 to 60 of 800 identical devices, without conditions.
The gate reported `job=entry has 41.8% of the fleet, but 4 of 200 invitations`, which refuses any candidate. With the arm 0 to 100, it found no missing group.

**Cause.** If no route has conditions, all routed devices are candidates, but the entry job's own devices are candidates only in its arm. The census counts both in full.
Both are random samples of the same fleet, so the cohort omits no kind of device, but the gate compared the shares of `job` like those of a locale.

**Fix.** In that comparison, the devices of a route without conditions count as the entry job's, in both the census and the cohort. A secure route remains a group of its own.
The scores are still tested by job, and the shares of every other dimension are still compared.

**Cost.** None.

**Test.** `test_gate_finds_no_missing_group_with_a_random_route_of_another_experiment` in `tests/state_machine/test_census_limits.py`.
