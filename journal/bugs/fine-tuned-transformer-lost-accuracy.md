# A fine-tuned transformer ends 0.8 points lower than with the first optimizer of format 6

Status: open

`pretrained-3-transformer` of seed 8821 has 51.75 at round 180 with commit 29126daf, against 52.55 in [format 6's first table](../format-6-runs.md) and 49.67 with d4def0b. A faster default may cost at most 0.5 points.
The case still learns at round 180. At round 60 it has 47.8, where [the first optimizer](../measured-step-bounds.md) had about 50.

Each row is one run with a recent change turned off. A cell is the mean of the ten versions up to that round, and the runs were stopped early.

| Turned off | Round 60 | 80 | 100 |
|---|---|---|---|
| Nothing | 47.82 | 49.68 | 50.50 |
| The published average | 47.76 | 49.75 | 50.47 |
| The [unamplified values without evidence](../value-evidence.md) | 47.56 | 50.15 | 51.07 |
| The cap of 3/16 on a fast device's rows, back to 1/2 | 48.07 | 50.39 | 51.05 |
| All three | 48.37 | 50.16 | 50.81 |

The cap and the evidence each cost about 0.55 at round 100, but all three together only 0.3, so the noise is of that size too. Most of the lag at round 60 remains without all three, so try the shorter budgets next.

To reproduce it, run `python -m benchmarks.generality.regression DIRECTORY 8821-pretrained-3-transformer`. That takes 9 core-minutes, so no test shows the bug.
