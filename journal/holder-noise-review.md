# Review of the key holders' noise

The reviewer is a model that did not write the code. It read the holders, the accounting, and the Python and Kotlin encoders, and ran tests. This is no proof, and no human cryptographer has checked it.

The [claim](holder-noise.md): all aggregators and coordinators, with any one holder, obtain no sum with less noise than is accounted for, across retries, failovers, rollbacks and restores, and
the holders enforce the budget and the participation limit.

**Verdict.** The reviewer found no way to break it for the sums of one job ID. For a device it holds only if the holders have `job_budgets`, which they lack by default. The published statement claimed more, in two ways.

## What held

| Attempt | Why it fails |
|---|---|
| Use an index twice, go back, or change the budget, after a retry, rollback or restore | Two quorums share an honest holder. It checks the list and stores it in one transaction before it signs, and no state of the servers enters that check. |
| Give the two holders of a pair different plans, and average or subtract their replies | A holder releases only with three signatures of its own message, which has the plan's digest. A descriptor has at most one such message. |
| Subtract the noise that the one faulty holder knows | The other pair adds all that is accounted for. |
| Read a pair's noise through unpinned holders, or alternate between two pinned keys | The first is refused. The second splits the rounds into two streams, and the strategy matrix has no negative entry. |
| Add `task` and a small `max_norm` to a training plan | The holder would believe it, but the Python, Kotlin and JavaScript clients refuse unknown fields, as those of 0.5.0 do. The guarantee rests on that, so every new client must do the same. |
| Understate an evaluation's `max_norm` | Both clients recompute the bound, and a metric's squared norm is at most 1.3125. |
| Change the scale, length or slices between rounds | The noise is drawn in a unit in which every device has the same norm, and the sampler's output is a prefix of one stream. |
| Read the carries of 20-bit words from the holders' 32-bit sums | Masks fill all 32 bits, and devices and residuals reveal only the low 20. With 20-bit masks, the carries would compare single values with their uploads, without noise. |
| Put data in the tail | Its masks are withheld, and its residual has a mask of its own. |

## What was wrong

| Finding | Change |
|---|---|
| `privacy report` stated a guarantee against the servers for default holders, which release exact sums of the same devices under any other job ID. Only an assumption hinted at that. | The noise plan has `is_listed`, which only holders with `job_budgets` sign. The report states that guarantee only if every round of the lineage has it, and otherwise that the servers are trusted. |
| It gave the released version's epsilon for the servers too, although they also read all later rounds. After 2 of 12 rounds with four participations, that is under 1.5 instead of 2. | The servers' epsilon is the sum of the whole budgets. |
| Servers could take exact sums under a job's own ID before its first noised one. | A job ID with an exact sum never gets a budget. |
| Its assumptions omitted that a device's refusal has no noise, and that servers choose the outlier limits behind it. | They now say so. |

Three signatures with `is_listed` suffice: two of those holders are honest, so no quorum is left for another job. The flag costs a listed job one more request to each holder per round.

Two other designs would make the default hold against the servers, and were rejected by reasoning. Holders that refuse every unlisted job would stop existing secure jobs at the upgrade.
One budget per device over all jobs would need the operator's total anyway, and would let any job use up the others' devices.

## A gate that no equal model passes

With four participations, 2 of 100 equal models passed, and the refusal blamed the model. The tolerance is relative to the baseline's mean, which a private job does not know before its evaluation, so no plan can size it.
A refusal now names the noise, and the tolerance at which an equal model passes each test in 95% of the cases. That follows from the intervals' widths and not from the measured change, and
`--evaluation` reuses the result without more devices or budget. The test for "worse beyond chance" stays.

`python -m experiments.masked_gates`: gates passed of 100 at the default tolerance, and in parentheses at the recommended one.

| Job | Median recommendation | Equal | 1 point better | 2 points worse | One locale 5 points worse |
|---|---|---|---|---|---|
| No noise | None | 93 | 100 | 0 | 0 |
| One participation | 2.2% | 86 (99) | 100 (100) | 0 (0) | 0 (0) |
| Four participations | 4.0% | 2 (95) | 27 (100) | 0 (1) | 0 (8) |

The baseline's accuracy is 0.55 there. At 0.2, the same intervals need nearly three times the tolerance.

## The fault test's changed checks

| Check | Verdict | Change |
|---|---|---|
| P1 subtracts recomputed noise | Exact for the reports, but it calls the product's sampler, so noise of any size passed. | D4 compares each pair's noise with the plan's bound, and the signed series with the job's settings. |
| D4 replaces E1 | It read only the leader's manifest, so holders that released the tail's masks passed. | D4 requires the released masks of the tail to be 0. |
| D3 allows skipped indices | As strict: indices rise, each released list is charged, and each charge needs an endorsed list. | None |
| D1 counts published rounds | It missed the devices of a lost sum. | D4 applies the separation to every list with three endorsers. |
| P8 | It flagged a correct refusal for the participation limit. | S4 allows it only after an endorsed list within the separation. |

`python -m tests.robustness --seed 4703`, whose secure job is private, had no violation with these checks. Constructed histories show that S4 and the separation can fail; the checks of the noise and the tail have no such test.

## Limits

- A holder that has lost its disk is the one faulty holder until it has [copied the others' ledgers](holder-noise.md#after-a-lost-disk).
- One faulty holder can stop a job, or use up its rounds, by stating a large last index. It learns nothing by that.
- The report is the coordinators' record. `rookfl verify` checks the signatures behind it, and only the holders' operators know that `job_budgets` was never removed.
- An enrollment service that gives one device a second ID gives it a second budget.
- The fault test masks evaluations (`--secure-job first --evaluations`) only in a job without noise, whose results can be checked exactly.
