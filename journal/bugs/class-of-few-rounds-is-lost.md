# The default optimizer loses a class that most rounds lack

Status: open

A developer (a model) found this while [fixing the clipping](../minority-clipping.md). It occurs without clipping and rejections too.
A logistic regression that starts at its optimum has this balanced accuracy at versions 31 to 40:

| Devices with the class, per round | Share, cohort | Start | Without clipping | Defaults |
|---|---|---|---|---|
| 0.3 | 0.5%, 60 | 84.3 | 54.8 | 52.4 |
| 0.6 | 1%, 60 | 87.2 | 65.0 | 54.9 |
| 1.2 | 2%, 60 | 89.9 | 85.5 | 84.5 |
| 3 | 5%, 60 | 92.8 | 92.1 | 91.9 |
| 3 | 0.5%, 600 | 84.3 | 83.4 | 83.4 |

**Cause.** Rounds without the class agree, so the rate grows. A round with it has a far larger mean delta, but the optimizer normalizes that to an ordinary step. Plain averaging keeps the class.

**Attempts.** We expected that a second moment which remembers the last large delta would keep the class. Its decay of 0.25 was tuned for language models.
A cell is the loss against the optimum in points, in one run of the test's `train_rare_class` with 60 devices. The figure in parentheses is without clipping.

| Decay of the second moment | 0.5% of the devices | 1% | 2% |
|---|---|---|---|
| 0.25 (kept) | 32.7 (16.4) | 17.2 (13.7) | 7.1 (6.0) |
| 0.9 | 29.4 (15.2) | 12.4 (7.1) | 7.7 (2.9) |
| 0.99 | 29.9 (17.8) | 12.1 (5.2) | 7.8 (2.2) |
| 0.99, with a momentum that may oppose the delta | 30.0 (18.0) | 12.0 (4.0) | 7.8 (1.9) |
| Plain averaging | 0.3 (-0.2) | 0.2 (-0.1) | 0.1 (0.0) |

None comes near the limit of 3. The clip norm, which falls in the rounds without the class, causes half of the loss or more at the longer decays.
The rest is probably the rate's growth in the rounds before the class first appears, when there is nothing to remember. A lower rate for every trained model would slow all fine-tuning, and was not tried.
A cohort with five or more such devices avoids the bug.

**Test:** `test_default_job_keeps_a_class_that_most_rounds_lack` in `tests/unit/core/aggregation/test_minority_updates.py`, an expected failure.
