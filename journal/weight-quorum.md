# A quorum of weight

## Problem

No update may have more than 12 times the mean weight, whichever devices finish. The plan therefore assumed that only the lightest
`quorum` devices would, and capped [few heavy writers](bugs/few-heavy-writers-count-too-little.md) at about 10 times a light one.

The population of that bug was not stored, so it was written again: 7.5% of the phones hold 63% of the text (a median of 2,520 examples against 120) and ten
of twelve dialects. They have the others' locales, speeds and 40% dropout. It is harder than the original, whose worst gaps were 2.2 to 3.2.

## The rule

The bound that matters is one device's share, 12 / `quorum`. A cap ensures it by itself, or together with a least total weight.

1. The plan computes the cap for any updates, as before. If that removes under 5% of the expected weight, nothing else happens.
2. Otherwise the cap is 10 times the mean of the *expected* updates after capping, and at most twice the first cap. A cell is expected at its fitted completion rate, and a direction class as in the stratum's last round.
3. The plan then has a `weight_quorum` of `quorum` × cap / 12, which is at most 69% of the weight of 3,600 usual updates. Shard heads carry their sums of weights.
   The round closes early only with that weight. At its deadline it publishes without it, and the factor of 2 bounds an update at 24 times the mean.
   The first design [abandoned that round](bugs/weight-quorum-abandons-a-full-round.md), and the runs below had no factor of 2.

Secure and private jobs, and quorums under 1,000, keep the first cap.

## Options

The mean and the worst gap of versions 71 to 80 to the centralized baseline, in points, on the virtual clock with the optimizer of d4def0b.
The runs of a seed share their first 30 rounds, or 50 without a cap.

| | First seed | Second | Third | The heavy writers' weighted steps |
|---|---|---|---|---|
| d4def0b | 4.14, **7.02** | 3.76, **4.88** | 3.58, **5.54** | 50% to 51% |
| No cap at all, as a control | 0.75, 2.27 | | | 57% |
| **The weight quorum alone** | 0.86, 2.31 | 1.26, 1.69 | 1.03, 1.97 | 57% |

No round was abandoned, and the mean round length was the same to 0.01 s.

- **A fourth limit appeared.** With the new cap, the bug's unit test still gave 49.6% of the weight for 57% of the text. The prior of 50 devices held the
  factor of a class of 77 at 6.5 instead of 7.4. A direction class now has a prior of 10, and needs 30 updates as before.
- **The first threshold was 2%, and was wrong.** The default population's slowest phones lose about that much to the cap, so it had a weight quorum in 9 of 19 rounds of two seeds.
  That lowered the effective sample size from about 1,600 to 1,430, and added a way to fail, for nothing.
- With both changes and the optimizer of 6129211d, the three seeds have 0.60, 1.30; 1.02, 1.43; and 0.70, 1.88. The share is then 58%.
  That run also had [interruption rates](interruption-rates.md), which say nothing in this population. The prior's effect on accuracy was not measured alone.
- Dividing the sum by the weight quorum, instead of waiting for it, needs no close rule. It was not built: the optimizer normalizes the mean delta, so it would undo the division.
- Raising 12 to 24 would be one line, and would double what one faulty device can do in every job.

## Other populations

One seed each, before and after the weight quorum and the prior, with the optimizer of d4def0b. The last two also reported interruption rates.

| Population | d4def0b | After | Seconds per round |
|---|---|---|---|
| The default one: accuracy at round 100; rounds to target | 57.56; 29 | 57.44; 28 | 27.4, 27.5 |
| Heavy typists: mean and worst gap | −0.34, −0.13 | −0.33, −0.06 | 2.86, 2.86 |
| Home links | −0.09, 0.10 | −0.10, 0.19 | 4.96, 4.96 |

The cap removed at most 2.5% of the default population's weight, so none of its rounds had a weight quorum.

On a real cluster with a `quorum` of 1,000, 7% of the phones had a `population_shares` of 60%. Five rounds closed after 5 to 6 s with 1.36 to 1.49 times their
weight quorum, and verified. The heaviest update had at most 0.88% of the weight, against the bound of 1.2%.

## Cost

If the heavy devices vanish while the others fill the quorum, one round waits until its deadline, and an update can have 24 times its mean weight.
In a round with a weight quorum, an update can have 12 / `quorum` of the weight, and before it had at most 12 over the number of updates.
