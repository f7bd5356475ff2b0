# Default clipping erased a class that few devices hold

Status: fixed

An independent tester (a model) trained a logistic regression whose positives were on 10 of 200 devices. Its balanced accuracy fell from 92.8% to chance, and those devices were rejected with the cause `norm`.
Uniform data with 0.2% positives, a log-normal regression and ten classes with Zipf frequencies were biased too.

**Cause.** The clip norm was the 90th percentile of the previous round's norms, and the `norm` limit a multiple of their third quartile. Both fell as the model fitted the majority, which clipping made it do.

**Fix.** The clip norm is the largest recent norm, as long as the mean norm stays ordinary. The `norm` limit has a minimum from the job's first round. Controls get the same margin.
Both are in the plan, so installed apps follow them in a secure job. [The design](../minority-clipping.md) has the options.

In process, a log-normal regression's mean prediction is now 0.97 of the true mean instead of 0.61, and ten Zipf classes reach 87.4% instead of 85.1%. Without any clipping they have 0.98 and 87.3%.

**Cost.** Format 7 adds `norm_bounds` to the learning state. Without faults, no rounds or seconds. A wrong rate below the limit is no longer clipped: 10 or 30 times the delta on 5% of the devices costs 1.7 or 4 points at round 40.
A job that has already lost a class needs a rollback.

**Tests.** `tests/unit/core/aggregation/test_minority_updates.py`, and for upgraded jobs `tests/fixtures/test_format_6_variants.py`.
The tests of faults are unchanged, but `learning_state.clip_norm`, which three of them bound, is now only the typical norm. The new tests bound the step instead.
