# A gate passes although no evaluation can invite a part of the fleet

Status: fixed

A developer (a model) reproduced it from a report that an evaluation omits the devices of a secure routed job. They are served the entry job's releases, and their scores
would reveal what their job masks. Untargeted devices and apps that cannot evaluate were omitted too. With half of the fleet in one of these states, a gate released a model that this half never scored.

The gate knew only its cohort. The cluster had no count of the fleet's parts.

Each aggregator now keeps the last check-in of the 1,024 devices with the lowest keyed hashes, per job, for 20 to 40 minutes or two to four check-in periods.
This sample depends on neither slots nor selection. The leader merges the samples when it selects an evaluation's cohort, and stores the groups that the cohort underrepresents.
A group with `min_locale_share` of the fleet is tested even if it is small in the cohort. With under half of its expected invitations, such a group refuses the candidate.
The devices that cannot be invited form one group. An evaluation from before format 5 has no sample, and is refused if the job has a secure routed job.

An independent tester (a model) found three faults in the first version. The sample lacked the devices outside the job's own arm, which inflated all other shares.
It read a secure routed job's model, whose loss then blocked the entry job. A viewer could read the locales of a private job's devices, and now gets only the `omitted` group.

Cost: a gate that passed in 0.5.0 now refuses while 5% of the fleet cannot be invited, also if a secure job has only a random arm. Each check-in computes one more hash,
and an aggregator holds up to 2,048 check-ins per job.

Limits: a device that only reads releases is never in the sample. A [simultaneous restart](census-loses-offline-devices.md) of all aggregators empties it, and gates then refuse for an epoch.

Tests: `tests/integration/test_gate_census.py` and `tests/unit/test_census.py`.
