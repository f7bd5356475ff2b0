# An honest minority that exceeds the first round's norm limit is rejected

Status: open

A developer (a model) found this while [fixing the clipping](../minority-clipping.md). If version 0 is trained, the majority's norms are small from the start, and so is the minimum of the `norm` limit.
A share p of the devices can have 1 / p times their norm, which exceeds 50 Q3 below 2%. A wide spread of the majority's norms raises the limit, and usually covers that.

In a logistic regression, minorities of 0.5% and more were never rejected. One of 0.2% was in two of four runs, which ended at 53% and 55% instead of 79%.

That bound holds only at the optimum of the fleet's data. An independent tester (a model) gave a trained model a class that it had never seen, on 12 of 60 devices.
All 12 were rejected in every round, in plain and secure jobs, and the accuracy stayed at 50%. deead80c does the same.

**Attempts.** A higher minimum (the whole cube of the spread instead of a third of it) changed 51.9% to 55.2%.
Accepting whatever the first round contained was not built: the same norms come from a build with 100 times the rate, which costs a language model several points if it counts, and whose rejection the manual promises.
Only the direction or the reported loss of an update could tell them apart, and installed apps give the verdict of a secure round from the norm alone.

`job status` shows the rejections, and `reject_outliers = false` avoids them.

**Test:** `test_minority_that_exceeds_the_first_norm_limit_is_counted` in `tests/unit/core/aggregation/test_minority_updates.py`, an expected failure.
