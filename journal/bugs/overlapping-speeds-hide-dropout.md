# Dropout that locale and speed predict together is corrected only in part

Status: open

An independent tester (a model) made fast phones drop out in one locale and slow ones in another, and a real cluster ended 5.9 points behind.
The completion model had no interactions. Format 5 fits pairs of a declared and a measured feature, which `tests/unit/core/weighting/test_minority_weights.py` checks.

On three seeds of the virtual clock the mean gaps are now 2.02, 1.59 and 2.09, but the worst versions have 4.42, 2.47 and 3.39. The groups that drop out get 54% of the weight for 60% of the text.

Weights by speed cannot do better, because the groups' speeds overlap. In a simulation of 2 million such phones, the exact completion rates of 64 speed classes and the text classes gave those groups 54.2%.
The labels that they contest are then nearly tied, and the optimizer's late steps flip them from version to version. These attempts to damp that, before [the wider text ratios](few-heavy-writers-count-too-little.md), were not kept:

| Change | Worst version of each seed that was run | `tiers-0-lstm` of seed 8821, at round 180 |
|---|---|---|
| None | 3.91, 2.76, 4.07 | 3.30 |
| A late average fraction of 0.95 | 2.80, 3.15, 4.85 | |
| A moving average twice as long, and a late rate that falls with the inverse of the age | 2.94, 3.10 (first and third) | 3.69 |
| `tail_rate_fraction = 0.08` | 2.60 (third) | |

So a default that damps the tie slows a deep model that already misses its limit of 3 points.

Devices now [report their interruption rate](../interruption-rates.md). Apps that report none, and private jobs, keep this limit.

Test: `test_groups_with_overlapping_speeds_regain_their_shares` in `tests/unit/core/weighting/test_measured_weights.py`, an expected failure whose devices report no rate.
The test after it passes with the interruptions of 8 earlier periods, but those follow the group's exact dropout rate. A tester (a model) gave the same fleet the noisier reports of the journal entry: the group then had 42.9% for its 50%,
against 39.2% without reports, which is outside the test's limit of 3.5 points.
