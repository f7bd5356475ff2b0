# An evaluation omits devices that still follow an earlier schedule

Status: fixed

An independent tester (a model) released a harmful model through a gate in the first two ways below. The state-machine test showed the first and the others.

| Trigger | The missing devices |
|---|---|
| A routed or named job has just stopped or finished | Still trained for it, or slept until its next slot |
| A routed job's targeting is widened | Still trained for the entry job |
| A check-in period is shortened | Slept until a slot of the earlier period |
| The entry job is deleted and restored | Slept, which the aggregators had forgotten |
| A routed job with a short period opens a round during the selection | Joined it before their slot in the evaluation |

The selection derived its wait from the current jobs and settings, and not from what devices had been told.
An aggregator now keeps the end of each job's latest retry window. Each such change passes it, and the end of the abandoned work, to the jobs that get the devices.
The selection also waits for every round that opens during its periods.

The earlier wait could also exceed two minutes in a fleet of 60. Waiting candidates raised the steered period from 1.6 s to 82 s, and the selection awaited a round whose members it had taken.
Periods now stay fixed during such an evaluation, up to 1,000 slots per second, and that round counts for twice its job's longest recent one. Members of other rounds return as soon as they finish.
With routes it lasts 1.5 periods instead of 2, by which about 98% of the devices have had a slot.

Cost: an evaluation after such a change waits up to 150 s, or fails and names the time. The end of an arm without other conditions causes no wait.

Limits: abandoned work is assumed to last as long as the job's recent rounds, and at most 75 s more. The gate's [comparison with the fleet](gate-omits-part-of-fleet.md) is the defence beyond that.

Tests: `tests/state_machine/test_evaluation_cohorts.py` has the first three triggers. `tests/state_machine/test_evaluation_verdicts.py` mixes gates, queued and abandoned attempts, updates,
rollbacks, restores and routed, secure and finished jobs, and compares each cohort's shares, means and verdict with the fleet's.
