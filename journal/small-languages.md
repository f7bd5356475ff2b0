# Cohorts of 2,000 and 600

## Problem

With heavy-tailed text and slow links, 600 invited phones needed about an hour to reach the target. The method is that of [shorter-rounds](shorter-rounds.md).
The workload is `heavy` with half its link speeds. Centralized training on balanced text scores 58.57, so the target is 55.57.

## Time

A quorum of 300 uploaded at least 62% of its rows, in `int8`. That is 10 times the bytes of the main job, and made a round take 33 s. The rule kept the sampling variance of the mean equal to the main job's,
but a small round's other noise is larger by the same factor. Its time is better spent on examples.

| 600 invited, seed 1, at work level 0 throughout | Round, s | To 54.5: rounds, seconds | To 55.57 |
|---|---|---|---|
| Before | 32.6 | 85, 2,753 | 125, 4,063 |
| A weight limit of 4 | 32.6 | 84, 2,733 | 134, 4,341 |
| 1/16 of the rows in `int4` | 8.0 | 147, 1,187 | over 170 |
| That, with 1.5 times the budget | 11.4 | 99, 1,152 | 135, 1,563 |
| With 2.2 times | 16.3 | 74, 1,214 | 102, 1,670 |
| 1/8 in `int4`, and 32 examples | 13.8 | 87, 1,223 | 128, 1,788 |
| 1/16 in `int8`, and 32 examples | 13.7 | 90, 1,262 | 125, 1,742 |

The time is flat from 8 to 16 s per round, and the longest of those needs the fewest invitations and bytes. `int4` gains nothing at equal bytes, so the encoding stays.

- The least row fraction is 1/16 from a quorum of 300, and rises to 1 at 75. Smaller quorums were not measured.
- The budget holds 12,000 / `quorum` examples instead of 4, but only in the time that sampling saves. So a small model's rounds do not grow.

## Heavy writers

[Direction classes](direction-classes.md) and the [weight quorum](weight-quorum.md) now need a quorum of 250 instead of 1,000, which leaves each of the eight classes the 30 updates that a factor needs.
On the `mixed-writers` bigram case of seed 6173 with 600 invited, that alone took round 120 from 56.7 to 60.5.
The cost is that a device which takes part in every round has more effect on its own class. The factor's range and the weight limit bound that as before.

## Result

| Rounds, seconds and phone GB to 55.57 | Before, seeds 1 and 2 | After |
|---|---|---|
| 2,000 invited | 47, 897, 191; 46, 850, 185 | 56, 591, 199; 53, 553, 187 |
| 600 invited | 97, 4,135, 167; 83, 3,477, 142 | 84, 1,560, 114; 82, 1,736, 115 |
