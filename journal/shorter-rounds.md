# Shorter early rounds, with a lower weight limit

## Problem

The main job's budget was 6.6 s, although its slowest phones' minimal update needs 4.2 s. The rest came from the rule that gives the median phone its full work.
From version 30 a round then took 19 s instead of 7.6, and 28 s instead of 7 on heavy-tailed links, often before the target.

`python -m experiments.round_length` repeats these runs, and has most of the rules as arms. They are complete in-process rounds on the virtual clock, with 1 s between rounds, and validation users.
A cell has the rounds and seconds until the mean of three versions reaches the target, interpolated. Under two rounds is noise. The optimizer is that of 219e93de.
`heavy` has text with a sigma of 1.4, links from 0.5 Mbit/s and another language.

## Each change alone

| Rule | `default` to 55.87, seeds 1 and 2 | `heavy` to 55.57 | Real-text LSTM to 15.5 |
|---|---|---|---|
| Before | 26.8, 215; 28.9, 230 | 33.1, 309 | 18.2, 193 |
| A weight limit of 5 | 26.4, 211 | | |
| No rule for the median phone | 37.6, 207; 35.9, 198 | | |
| That, with a limit of 6 | 33.6, 186; 33.0, 183 | | |
| With 4 | 31.0, 173; 30.4, 169 | about 42, 310 | **over 34**, over 188 |
| With 2.5 | 30.6, 170; 30.0, 167 | | |
| With 4, and a budget a fifth longer and 92% planned | 27.6, 180; 27.8, 181 | | |
| With 4, and 92% planned | 28.8, 165; 31.4, 179 | | |
| With 4, and 90% coverage | 33.1, 180; 32.9, 178 | | |
| **The ramp below, with 4** | 27.9, 183; 28.2, 185 | 33.8, 269 | 23.0, 159 |

- **The short budget alone gains almost nothing.** A slow phone's 4 examples get the largest weights, and their noise costs 9 rounds. The lower limit takes 6 of them back.
- **The limit must end.** With 4 throughout, `heavy` stayed at 56.0 with a lowest dialect of 46.6, against 57.2 and 52.3. It now ends when the budget begins to grow, or at version 30.
- **Dropping the median's rule entirely is wrong for real text.** The LSTM reached 14.5 in 98 s instead of 144, and then stalled: it needed twice the rounds, and so twice the bytes and invitations, for no gain.
  So the median phone has 16 examples at first, and twice as many every 6 versions from version 12. Starting at version 6 gave the LSTM 20.2 rounds and 160 s. The ramp costs `default` about 12 s, and saves it a tenth of its bytes.
- **The 30th percentile instead of the median** gave 169 and 178 s, 150 s on the LSTM and 209 s instead of 223 on the transformer. It cost 7% to 12% more bytes and invitations, so it was not kept.

| The ramp with 4, against before | Seconds | Phone GB |
|---|---|---|
| `default`, two seeds | 184 against 222 | 292 against 291 |
| `heavy` | 269 against 309 | 354 against 350 |
| Real-text LSTM | 159 against 193 | **239 against 189** |
| Real-text transformer, to 15.0 | 223 against 278 | **306 against 278** |

## The limit is 6

After 180 rounds with the limit of 4, eleven generated cases were from 0.38 points below to 0.17 above [format 6's first runs](format-6-generality.tsv). But the slow dialects had lost something that later rounds did not restore.
Versions 161 to 180 of seed 8821, with the lowest dialect:

| Rule | `slow-text-4` | `slow-text-3` | `hidden-1` | `default`, s |
|---|---|---|---|---|
| Before | 57.13, 51.5 | 51.41, 47.1 | 57.50, 49.4 | 215; 230 |
| The earlier rules on the new code, as a measure of the noise | 57.00, 50.8 | | | |
| A limit of 4 | 56.84, 50.2 | 51.12, 46.6 | 57.56, 48.9 | 183; 185 |
| 4 until version 20 | 56.78, 50.0 | 50.90, 46.1 | 57.48, 48.6 | 185; 195 |
| 4, rising to 12 from version 12 | 56.95, 50.3 | | | 178; 197 |
| **6** | 57.04, 51.1 | 51.15, 46.8 | 57.56, 49.7 | 183; 207 |
| 12 | 57.00, 50.6 | 51.12, 46.7 | 57.53, 49.8 | 202; 217 |

Equivalent rules differ by 0.7 on a lowest dialect, so one run cannot resolve 0.5. But every run of `slow-text-4` with 4 was low, so the limit is 6, for about 10 s.

| The final rules, against before | |
|---|---|
| `default`, seed 3, which had no part in the design | 185 s and 293 GB, against 218 and 285 |
| Real-text LSTM | 170 s and **250 GB**, against 193 and 189 |
| Real-text transformer | 223 s and **306 GB**, against 278 and 278 |
| `home-links-1`, versions 151 to 180, and its lowest dialect | 54.36, 50.0 against 54.55, 49.5 |
| `fleets-3` | 51.19, **40.3** against 51.22, 41.1 |
| `converged-0-bigram` of seed 6173, versions 171 to 180 | 54.60 against 54.68 |

A tester (a model) ran six other cases at 9e81c531 and bbb45d94. A cell has versions 171 to 180, and their lowest dialect.

| Case | Before | After |
|---|---|---|
| `slow-text-1` of seed 8821 | 57.40, 44.62 | 57.40, 44.62 |
| `mixed-writers-3` of seed 8821 | 55.23, 48.71 | 55.25, 48.74 |
| `aliases-4` of seed 6173 | 53.43, 49.76 | 53.46, 49.73 |
| `scale-0` of seed 6173 | 53.53, 49.16 | 53.49, 49.14 |
| `slow-text-2` of seed 6173 | 51.34, 36.68 | 51.34, 36.68 |
| `tiers-4` of seed 6173 | 54.76, 41.99 | 54.70, 41.92 |

Five of them are bigram models, which converge early, so they say little about deep ones.

## The floor of a short round

A phone at 1 Mbit/s needs 2.6 s for its difference, 0.4 s of round trips, 0.8 s for 4 examples and 0.5 s for its rows. Nearly a tenth of the invited phones are that slow, so a lower coverage gains only 0.3 s.
A coarser grid is the remaining lever. In a prototype, spacing 4 saved 8 s by round 20 and cost 0.8 points there, which is more. A coarser grid for the slowest phones alone was not built.

## The first two rounds

This rule is deleted, with [the guess that a model is random](bugs/trained-model-gets-coarse-first-copy.md).

Nothing hides the first cohorts' prefetch, and the second cohort's file is the larger one. [Opening early](cold-start.md#opening-before-the-slow-phones-are-ready-rejected) had failed because the late phones lengthened later rounds,
which [they no longer do](closing-from-arrivals.md). A random model's first two rounds now leave half of their spare devices, by default a quarter of the cohort, to finish their prefetch in the open round.
Those devices are still assigned, and count if they are in time.

| `experiments.first_openings`' timeline, seed 1 | Waiting for 99% | For 75% |
|---|---|---|
| Prefetch before rounds 1 and 2, s | 7.9, 10.8 | 3.9, 5.3 |
| Their updates | 3,539, 3,517 | 3,365, 3,367 |
| Open seconds of rounds 3 to 9 | 4.2 | 4.2 |
| Accuracy of versions 5 and 9 | 39.8, 46.6 | 40.1, 46.2 |

The other tables do not include this gain, which was not timed on a full-size cluster.

## Other ways to lower the weights' variance

Each has the short budget. The last columns are generated cases of seed 8821, in seconds.

| Rule | `default` | `heavy` | `hidden-1` to 55 | `slow-text-4` to 55.5 | `tiers-2` to 66 | `home-links-1` to 53 |
|---|---|---|---|---|---|---|
| Before, with the long budget | 215; 230 | 309 | 202 | 307 | 228 | 578 |
| **A limit of 4** | 173; 169 | 310 | 190 | 161 | 126 | 335 |
| The square root of the weights | 169; 182 | | | | | |
| Equal weights within a stratum, which keeps its share | 171; 172 | 252 | 153 | 188 | 221 | 336 |
| No correction for steps within a stratum | 182; over 197 | 266 | | | | |

We expected equal weights within a stratum to win, since they have no bias where the strata are informative. They lose where the strata are not, so the plain limit was kept.

## Late rounds

- **The jump at version 30 was a mistake in one term.** Two rounds had to hold a slow group's prefetch, at the size of a plain copy. A preview has 3 bits per value instead of 8, and the opening already waits for it.
  The budget now holds only the part of the real prefetch that the opening does not wait for. Round 36 of `default` takes 7.6 s instead of 19, and round 38 of `heavy` 11 s instead of 28.
- **The budget grows with the square of the loss's level.** The reported loss is noisy, and each early step up cost 7% to 12% of a round. Full work is reached at the same round as before.
