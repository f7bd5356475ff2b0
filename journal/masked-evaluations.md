# Evaluations, gates and the guard on masked sums

## Problem

A secure job refused evaluations, because a plain evaluation keeps each device's scores until the close. So it had no gate, and its guard could only alert.

## Groups

| Option | Verdict |
|---|---|
| One-hot positions in one vector | Servers know each device's group, and could make a group of one. Holders would not notice. |
| **A slice per locale** | Chosen. Holders already enforce a minimum per slice, and a device's noise bound is that of one group. |
| Slices for app versions and links too | Overlapping groups can be subtracted, and their product has too few devices. Not built, so a gate tests only locales. |

One slice below the minimum loses the round. A locale therefore gets its own if its expected reports exceed the minimum by three standard deviations, and each retry quadruples that.

## Words

A device sends the difference d and the centred sum m of its two values, whose joint norm is at most 1, and their squares for the intervals. Clipping d would lower the noise, but a gate would
then miss large harm on few devices. The price is that the noise is proportional to the metric's range: the default range of the loss, 0 to 100, is useless with privacy.

Weights must be known before the close, so they are the training's inverse completion rates. The slices are then weighted by their invitations, [without the interrupted reports](bugs/secure-mean-ignores-interruptions.md). A round's own dropout within a locale is not corrected.

A device is in one sum per evaluated model, as in training. Per pair of models would be kinder to small fleets, but two comparisons with one candidate could then be subtracted.

## The budget

With the default separation a device is in one sum of the whole job, so an evaluation of other devices can use the whole budget at no cost to training. Otherwise evaluations have a fifth of rho,
which adds 12% to the training's noise, and each device is in one. Counting an evaluation as one of a device's participations would cost nothing, but a small fleet would have no device left for its last gate.

`python -m experiments.masked_gates`: gates passed of 100, with the default tolerance of 2%, 6,000 invited in 8 locales, 40% dropout, and epsilon 5 at delta 1e-10.

| Job | Standard error, points | Equal | 1 point better | 2 points worse | One locale 5 points worse |
|---|---|---|---|---|---|
| No noise | 0.13 | 93 | 100 | 0 | 0 |
| One participation | 0.29 | 86 | 100 | 0 | 0 |
| Four participations | 0.50 | 2 | 27 | 0 | 0 |

So a job with repeated participation needs a larger cohort or tolerance, or a clearly better model. Those trials have equal weights; real ones add up to twice the noise.

The leader does not know who has evaluated, so such a device works in vain if it is invited again, in an exclusive budget also to train. That is 0.5% of a fleet of 760,000 per evaluation.

## The guard

A plain check samples devices beside the rounds. A masked one needs the holders' minimum of 1,000 devices and an attempt of its own, so it is an evaluation round, whose words also count the
devices that are worse and much worse. The verdict is the plain guard's code. A periodic check would cost every secure job a twentieth of its rounds, so only a rise of a mean starts one, and its
alert stands until the check ends. A private job has no means. It gets periodic checks if it sets `regression_guard = "pause"`.

Slow harm that raises no mean is therefore not found in a secure job without privacy.

### A check stalled the training

The fault test (seed 4710) failed P18 after a rollback: the leader counted "0 eligible devices" for 17 s while all 84 phones were held. The first guesses were used slots
and the selection's purpose, since the rollback had re-created the pool. The job's status showed the cause: the selection was that of a check, and none of the phones can evaluate.
It waited `selection_timeout_seconds`, longer after a failover, and the rollback had reset the guard but left the evaluation in the queue. A fleet of installed apps would lose that time at every rise.

| Option, compared by reasoning | Verdict |
|---|---|
| Fail the check once a quorum of other devices waits | A fleet in which half of the apps can evaluate would lose most checks. |
| Queue a check only if the fleet sample has evaluators | Every wrong estimate would still stall the job. |
| **Scale the timeout by the evaluators' share of the quorum** | Chosen. It expires when their rate of arrival would miss the quorum. Without any, the wait is one node timeout. |

An evaluation whose check was reset now fails at its next selection, whatever reset it. An operator's evaluation keeps the whole timeout.
Evaluators that reach the quorum but fill no cohort still delay training by that timeout. The tests are in `tests/state_machine/test_masked_checks.py`.
Seeds 4701 and 4710 had both failed P18, and each then passed its one run.

## Noised counts and weights

The first design set a count below four deviations to 0, and took the rest as exact. That [biased the means](bugs/private-evaluation-counts-nan-as-midrange.md), [hid failures](bugs/private-gate-passes-nan-model.md)
and [paused healthy jobs](bugs/guard-takes-noise-for-regression.md).

| Divisor of a mean, compared by calculation | Result |
|---|---|
| The reports' weights, less the noised counts of failures | Half the noise of the weight word, but biased whenever the devices without a value have other weights. |
| The weight word of each locale | With 150 devices and a deviation of 6.7, each quotient is 4% too large, or 1.8 of a loss of 5, and the locales do not average that out. |
| **The weight words of all the group's locales, added first** | Chosen. The divisor's noise enters the interval in proportion to the mean's distance from the middle of the range. |

A gate cannot demand that the upper bound of the failures is below 1%: with one participation the deviation is 6 devices overall, and 2 in a locale whose limit can be 4. So the bound is compared with the tolerance, like that of a mean.
In 30 trials of `experiments.masked_gates`, the gates passed as often as before:

| Job | Deviation of a count | Standard error of the difference, points | Equal | 1 point better |
|---|---|---|---|---|
| One participation | 6.1 | 0.28 | 26 | 30 |
| Four participations | 13.7 | 0.49 | 1 | 8 |

The guard subtracts the noise's margin from the worse counts, and then runs its exact tests. Adding the variances would need about a sixth fewer harmed devices, but a second test for noised counts.

The first attempt to widen a check's ranges changed only the descriptor. Its unit tests passed, and on a cluster every device declined, because the SDK compares them with the assignment's.

## Undecided groups

At first a reference advanced unless the worsening exceeded the noise, for fear that every private job would compare with version 0 for ever. That [confirmed harm](bugs/private-guard-confirms-harm.md).
The fear was wrong: an improving model advances with an [anchor](paired-guard.md#one-metric-improves-while-another-declines), and an old reference of an unchanged model hides nothing.

| Option | Result |
|---|---|
| Confirm unless the bound exceeds half of the locale | By calculation, it confirms harm to a fifth of a locale, for which a plain job pauses. |
| Alert for every undecided locale | By calculation, every healthy job whose net count has a deviation over 4% of a locale would have an alert. |
| Add up the counts of successive checks | Not built. It could pause after several checks, but stored counts are clipped, which biases a sum, and healthy checks would dilute later harm. |
| **Confirm within a tenth, and alert beyond half** | Chosen. |

Checks of 40 in which the locale's reference advanced, with eight equal locales and two metrics. Its harmed devices have four times the loss.

| Job | Deviation of the net count | Harmed share | Advanced before | Advanced now | Alerts now | Pauses, before and now |
|---|---|---|---|---|---|---|
| Epsilon 2, four participations, 160 per locale | 45 | 0 | 39 | 0 | 40 | 0 |
| | | 20% | 38 | 0 | 40 | 0 |
| | | 40% | 35 | 0 | 40 | 0 |
| | | 100% | 6 | 0 | 40 | 0 |
| Epsilon 5, one participation, 450 per locale | 8.4 | 0 | 40 | 40 | 0 | 0 |
| | | 20% | 0 | 0 | 0 | 0 |
| | | 40% | 0 | 0 | 0 | 40 |

The first alert ended only with a confirmation. A cohort of 600 per locale, which finds harm to a whole locale, then never ended it. Each check that repeats the comparison now replaces it.
