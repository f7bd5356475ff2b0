# Generated cases and the fault test on format 6

## Generated cases

These are the default arms of `benchmarks.generality --rounds 180 --arms '' --omit-link-class`, one run each. [The table](format-6-generality.tsv) has every case's final accuracy.
Only `run_arm` was called, except for d4def0b on seed 8821, because the centralized baselines take about half of the time and are equal for both versions.
Format 6 is commit 53a68a4d, or 74cea65b for 24 cases of seed 8821 that start at chance level, whose steps the commits between them do not change. Later changes to rounds with a weight quorum were not run.

`python -m benchmarks.generality.regression DIRECTORY` repeats those runs against the table's d4def0b column, and resumes from the finished cases in `DIRECTORY`.

| Seed | Mean change against d4def0b | Over 0.5 points worse | Over 0.5 points better |
|---|---|---|---|
| 8821, on which the optimizer was tuned | +0.08 | None of 65. The worst is `slow-text-3-residual`, with -0.48. | `pretrained-3-transformer` +2.88, `heavy-typists-2-transformer` +1.22 |
| 6173, untouched | +0.05 | **`converged-0-bigram`, -0.73** | `time-zones-1-transformer` +1.95, `scale-4-residual` +1.83, `mixed-writers-1-lstm` +0.56 |

### `converged-0-bigram`

That case starts at 54.48, which is centralized training on the pooled text. We suspected the new step bounds, and were wrong. The cause is [the weight quorum's](weight-quorum.md) higher cap.

| Code | Versions 31 to 40 | Versions 171 to 180 | Weighted steps of the two slowest dialects, which hold 48% of the text |
|---|---|---|---|
| 0.5.0 | 55.03 | 55.02 | |
| d4def0b | 55.06 | 55.05 | |
| 53a68a4d | | 54.32 | |
| 219e93de, whose cap rises at most twofold | 54.41 | **54.68** | 51% |
| The same with interruption rates; and with other cohorts | 54.39; 54.83 | 54.67; 54.70 | 51%; 50% |
| 219e93de with the optimizer of format 5 | 54.47 | | 51% |
| 219e93de without the higher cap | 55.06 | | 40% |

The lower cap gave the slow dialects less than their text. That bias happened to score 0.6 points above the pooled optimum on the balanced test set, and correct weights return toward the optimum.
The case is now within 0.5 points of both releases, and above its start, so no rule was changed.
On the converged bigram cases of seeds 6174, 6175 and 6178, the higher cap changed versions 41 to 50 by +0.03, 0.00 and +0.10.

### With the published average and the value evidence

[A second table](format-6-generality-rerun.tsv) has each case's latest run, which takes about 9 core-minutes. To finish, give `regression` the names that it lacks.
These runs found that [two bigram cases diverged](bugs/value-powers-make-bigram-diverge.md). Commit 82305b34 fixed that, and changed the steps of every random start.

| Seed | Cases with the final optimizer | With an earlier one | Not run | Mean change against d4def0b | Over 0.5 points worse |
|---|---|---|---|---|---|
| 8821 | 18 | 40 | 7 | +0.08 | None. The worst is `slow-text-3-residual`, with -0.47. |
| 6173 | 19 | 0 | 46 | +0.07 | [**`scale-0-bigram`, -0.58, and `slow-text-3-bilinear`, -0.53**](bugs/two-generated-cases-lost-accuracy.md) |

The final optimizer is that of 82305b34, or of 9a55606d for a pretrained model. The families that had lost the most ran first.
`pretrained-3-transformer` is 0.32 below the first table, because of [an open bug](bugs/fine-tuned-transformer-lost-accuracy.md).

Six cases also ran on d4def0b, which repeated its column exactly. The worst dialect fell by 0.08 on average. [Equivalent rules differ by 0.7](shorter-rounds.md) in that figure.

| Worst dialect | d4def0b | 82305b34 |
|---|---|---|
| 8821 `fleets-2-perceptron` | 45.97 | 45.72 |
| 8821 `hidden-1-perceptron` | 49.39 | 48.93 |
| 8821 `slow-text-3-residual` | 47.73 | **47.15** |
| 8821 `slow-text-4-bilinear` | 50.58 | 51.59 |
| 8821 `tiers-1-bigram` | 49.92 | 50.82 |
| 6173 `slow-text-3-bilinear` | 45.94 | **44.86** |

The remaining figures are from before 82305b34.

Two populations of 6,000 invited phones, with heavy-tailed text and with hidden slow links, ran 80 virtual rounds on one seed each. Their last ten versions were at most 0.03 points behind centralized training, and no dialect was over 1.01 behind.

A perceptron of three layers and 100 classes, with 40 devices and three seeds, starts more slowly than in d4def0b if its weights are near 0.003. It has 36% instead of 57% at round 10, or 6% instead of 54% with an L2 penalty of 1e-3.
Both reach 71% by round 180. The normalized columns are not the cause.

## The fault test

Each run had six cores, beside other work. None lost an update.

| `python -m tests.robustness` | Commit | Violations | Longest gap between publications, s |
|---|---|---|---|
| `--seed 6101` | 9490976e | 0 | 18.3 |
| `--seed 6102 --backups` | 9490976e | 0 | 13.0 |
| `--secure-job first --job-count 1 --seed 4402`, `key_holders.toml` | 93667f5e | 0 | 35.7 |
| `--secure-job first --job-count 1 --seed 4401 --duration 150` | 93667f5e | **1, [P18](bugs/listed-device-trains-before-its-refusal.md)** | 79.5 |
