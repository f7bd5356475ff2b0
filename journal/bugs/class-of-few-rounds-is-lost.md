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

**Attempts.** None in the optimizer yet. Its second moment would have to remember a large delta for about as many rounds as lie between two of them, and its decay of 0.25 was tuned for language models.
A cohort with five or more such devices avoids the bug.

**Test:** `test_default_job_keeps_a_class_that_most_rounds_lack` in `tests/unit/core/aggregation/test_minority_updates.py`, an expected failure.
