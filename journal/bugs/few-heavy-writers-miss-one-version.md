# With few heavy writers, a single version can be over 3 points behind

Status: fixed

A tester (a model) found that this command exits with 1 since [the shorter rounds](../shorter-rounds.md):

```sh
python -m benchmarks.minorities few-heavy-writers
```

A cell is the mean and the worst gap of versions 71 to 80, in one run.

| Code | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 9e81c531, before the shorter rounds | 2.07, 2.56 | 1.60, 1.89 | 2.21, 2.45 |
| bbb45d94 | 1.90, 2.19 | 1.90, 2.08 | 2.45, **3.09** |
| That, with a weight limit of 12 in short rounds | | | 2.45, 3.09 |
| That, with the loss's level instead of its square | | | 2.29, 2.97 |

The mean over the seeds moved only from 1.96 to 2.08, and the worst gap from 2.30 to 2.45. So the miss may be the swing of a population that was already near the limit. The lower weight limit is not the cause.

**Cause.** That guess was wrong. Light writers shared the heavy ones' direction class, which left those 51% to 56% of the weight for 62% of the text.

**Fix.** The classes' fit [offsets that shortfall](../mixed-direction-classes.md). The three seeds now have 1.95, 2.10; 1.41, 1.70; and 1.79, 2.18.

Test: `test_light_writers_in_the_top_class_take_no_weight_from_the_heavy_ones` in `tests/unit/core/weighting/test_minority_weights.py`.
