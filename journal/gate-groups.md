# A gate for every large group

The gate of 0.4.0 saw only locales, sized them by their valid reports, and skipped metrics without a goal.
It released a model that a 30% locale could not score, one that a broken build on 20% of the devices had voted
in, and one whose `top3` fell from 0.4 to 0.1.

The goal: with 6,000 invitations, refuse 95% of the candidates that are 5% worse for any group with 5% of
them, and release 90% of the equal ones.

## The rule

The old rule refused 15% of equal models with ten locales, because each had a test at 2.5%. A fleet can
have twenty large groups and two metrics, so more of the same tests would refuse most.

- **Refusal** comes from a bound, not from significance: a group passes if its one-sided 96.5% bound
  excludes 5%. That holds the miss rate at any noise, and noise then costs only good models.
- **Significance** stays, to catch a small but certain worsening, with 1.5% of false alarms in all for the
  overall means and 1.5% for the groups.
- A group with 5% of the fleet has fewer invitations than that in half of the cohorts, so 4.25% counts.

In 450 generated fleets (`tests/unit/core/quality/test_gate_accuracy.py`, seeds 2000 to 2449, noise of 3% to 15%), it
released 93.3% of equal and 99.6% of better candidates, 0.7% of those that are 5% worse for one of the three
smallest large groups, and none that fails on a fifth of such a group.

`python -m experiments.gate_power` has the hardest case, a group of exactly 5%, in 150 fleets per row:

| Invited | Noise | Rule for groups | Equal | 5% better | 5% worse for the group |
|---|---|---|---|---|---|
| 6,000 | 5% | Bound | 98% | 100% | 1% |
| 6,000 | 15% | Bound | 78% | 100% | 5% |
| 6,000 | 25% | Bound | 8% | 95% | 5% |
| 300 | 5% | Bound, with the fitted tail | 22% | 90% | 38% |
| 300 | 15% | Bound, with the fitted tail | 0% | 4% | 1% |
| 300 | 5% | The mean, below 100 invitations | 29% | 91% | 39% |
| 300 | 15% | The mean, below 100 invitations | 1% | 48% | 25% |
| 300 | 5% | Bound, and a group without a mean refuses (current) | 1% | 3% | 0% |

- At a noise of 15% the equal rate misses its goal. About 180 reports cannot give both rates, and the rule
  gives up the one that harms no user. With the narrower intervals of a
  [fitted tail](evaluation-weights.md) it was 88%.
- With 300 invited, the 5% group often has under 10 reports, and then no mean at all. Both rules above
  [passed it without evidence](bugs/gate-passes-without-evidence.md), and the gate now refuses.

## Devices that cannot score

The Kotlin client aborted when its trainer threw, and all clients aborted when one model was declined.
They now report that model as empty. Failures are compared by group, because a baseline that fails
elsewhere would cancel them in the total. A crash or an older client's abort still looks like dropout.
Counting every abort against the candidate was rejected: phones without data abort too, and 70% of a slow
group can be missing in a healthy round. Only a group below a quarter of the overall rate is refused. A
control cohort that scores the baseline alone could show more, at twice the invitations.

## Metrics without a goal

Refusing every such job would also refuse equal models. The metric is tested in both directions instead,
so the operator is asked for its goal only when it may have changed.

## Interruptions

A device scores the candidate first. If it stops being idle during the baseline, it uploads `{}` for that, exactly as after an exception. With the brief's dropout, a quarter of the reports are such, and
[they cancelled the candidate's failures](bugs/interruptions-hide-harm.md). The counts cannot tell 2% of random exceptions beside 18% of interruptions from 2% of crashes of the candidate beside 20%.

| Option, compared by calculation | Result |
|---|---|
| Clients abort if the baseline is declined | Installed apps do not. |
| Excuse failures up to the random rate of 2% | Under interruptions a candidate could fail on 3.2% of 4,000 devices, or 7% of 240, where the limit is 1%. |
| Half of the devices score the baseline first | It identifies both rates, with half of the evidence. A masked attempt fixes the order for all devices, so secure jobs would still need another rule. |
| **A missing baseline is no evidence** | Chosen. Interruptions then act exactly like dropout. An app that raises at random on over 1% of its calls gets refusals, which are safe. |

## The fleet is the release's recipients

Training and releases have different routes, and the gate used the first. `Recipients` now asks `route_release` as if the release existed.

| Devices | Now |
|---|---|
| They would keep another job's release | A gate's comparison (`is_gate`) does not invite them. Any other evaluation still does, and no release can use it if they are 5% of the fleet. |
| They would get the release, but train a more specific job | They count as omitted, and the gate refuses. |

Inviting the second kind was not built. One way is the precedence that a finished job has, but that takes the devices from their own job's open round, and could let a secure job's devices score unmasked.
The other repeats the entry job's slot arithmetic among sibling routes. A release in the specific job first is what a portfolio needs anyway.

The first plan inferred `is_gate` from the baseline. A plain comparison with version 0 would then have had no devices in a portfolio whose routes all have releases. The client sends the flag only if the dry run asks for it,
so an old coordinator in a rolling upgrade refuses it only for such a job.

Each evaluation stores a digest of what decides the recipients: the job's targeting, and the routes of the releases that can take devices from it. A further release on the same route leaves it unchanged.

A rollout needs a weaker test, which is that the recipients have not grown. Comparing the digest was the first plan, but it also changes when another job completes a rollout or releases on a new route, or when the job's targeting changes.
That would refuse a portfolio's parallel rollouts. So an evaluation also stores the highest percentage of each overriding scope, and a rollout is refused only if one has fallen.
