# Cohorts of 2,000 and 600

## Problem

With heavy-tailed text and slow links, 600 invited phones needed about an hour to reach the target. The method is that of [shorter-rounds](shorter-rounds.md).
The workloads `heavy-2000` and `heavy-600` are `heavy` with half its link speeds. Centralized training on balanced text scores 58.57, so the target is 55.57.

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
- The budget holds 4 × (3,000 / `quorum`)² examples, from 4 to 40, but only in the time that sampling saves. So a small model's rounds do not grow.
  With 12 examples instead of 36, 2,000 invited took the same time (591 and 553 s), but 54 rounds instead of 44.

## Heavy writers

[Direction classes](direction-classes.md) now need a quorum of 250 instead of 1,000, which leaves each of the eight classes the 30 updates that a factor needs.
On the `mixed-writers` bigram case of seed 6173 with 600 invited, that alone took round 120 from 56.7 to 60.5.
The [weight quorum](weight-quorum.md) keeps its minimum of 1,000. With both lowered, the `slow-text` bilinear case of that seed lost 0.45 points and 0.9 on its lowest dialect,
because the higher cap cut its effective sample from 155 to 120. The classes alone lose nothing there.

| 600 invited, seed 8821, versions 176 to 180, with the weight quorum still lowered | Before | After |
|---|---|---|
| `mixed-writers-4`; `heavy-typists-3`; `hidden-1` | 65.20; 63.59; 56.52 | 66.23; 64.00; 56.70 |
| `tiers-2`; `slow-text-4` | 67.17; 57.11 | 67.07; 56.80 |

The cost is that a device which takes part in every round has more effect on its own class. The factor's range and the weight limit bound that as before.

## Result

The oracle (`--oracle`) counts every finisher's full work without encoding, and weights the true dialects equally. Seed 3 had no part in the design.

| To 55.57, seeds 1 to 3 | Before | After | Oracle |
|---|---|---|---|
| 2,000 invited: seconds | 897, 850, 785 | **650, 566, 542** | |
| Rounds | 47, 46, 44 | 47, 41, 39 | 35, 37 |
| Phone GB | 191, 185, 178 | 165, 143, 137 | |
| 600 invited: seconds | 4,135, 3,477, 3,003 | **1,560, 1,736, 1,358** | |
| Rounds | 97, 83, 72 | 84, 82, 76 | 77, 72 |
| Phone GB | 167, 142, 124 | 114, 115, 102 | |

Both are within a fifth of the oracle's rounds, so only the optimizer can save many more. The oracle's rounds at the shortest budget of 8 s would take 290 and 600 s, but that budget has too few examples.
2,000 invited take 0.69 of their earlier time and 600 take 0.44. With 600 invited, the real-text LSTM reaches 15.5 in 655 s instead of 1,061.
