# An evaluation took a cohort that was gathered for something else

Status: fixed

An independent tester (a model) showed five triggers on a real cluster. In each, a gate released a model that was much worse on a part of the fleet.

| Trigger | Cause |
|---|---|
| The evaluation is queued behind another, or its attempt is repeated | It inherited candidates that were gathered for training, which has no routed devices |
| The routed devices are in an open round | The selection waited for such a round only with `check_in_period_seconds = 0` |
| `stratum_attributes` has changed | Waiting candidates kept their old strata |
| The job has finished, and some devices name another job | The others slept 16 times longer, and every short slot counted |
| Both jobs are steered | 35 to 41 routed devices were invited instead of 60. The rule for equal chances assumes constant periods and idle devices |

## Fix

- A selecting round stores its evaluation. The leader restarts it, and aggregators empty their pools, whenever the purpose, the targeting or the attributes change.
  That alone still failed on a real cluster: the leader asked 23 ms after the change, before the aggregators had read it. Its request now names the purpose.
- In a finished job, only the slots of the long period count, for every device. Its period is no longer steered.
- If devices follow several schedules, the selection lasts until all have checked in: two periods, and the end of the rounds that were open.
  The lowest pseudonyms are then a uniform sample, whatever the periods did. The wait for a period is limited to 150 s, beyond which the slots decide as before.

An independent tester (a model) then broke that fix in four ways. Devices were busy in a job that they also name, or in the successor of a finished
routed job, and so were no candidates from which the leader could learn of them. Others still slept after the targeting was widened or the job continued.
The leader now asks the aggregators which jobs are named together and when the last sleeper returns, and waits for both. It fails the evaluation if that is over 150 s away.
An aggregator keeps this in memory, so a restart of all of them forgets it.

A gate also [compares its cohort with the fleet](gate-omits-part-of-fleet.md).

## Cost

Such an evaluation starts up to 150 s later, plus the rest of another job's open round and up to 150 s for its devices' return. Its job does not train meanwhile.
A finished job's evaluation fills at the pace of the long period.

## Tests

`tests/state_machine/test_evaluation_cohorts.py` draws states, periods, intervals, work times and warm-ups, and checks the shares of four successive attempts.
