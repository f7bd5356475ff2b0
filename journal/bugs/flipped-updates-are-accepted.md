# Updates with a flipped sign are accepted

Status: open

The developers recorded this with [the outlier rule](../outliers.md) and [broken builds](../broken-builds.md). No test of the rule depends on a delta's direction.

No verdict on one update can fix it without rejecting honest devices. If a device's targets lie on the other side of the model's outputs, its honest delta under a squared loss
is exactly the negative of another device's. A dialect that contests the majority's labels is such a case, and rejecting it would break the promise of an unbiased model.
The previous mean is no reference either: after a step that overshoots, the whole fleet opposes it.
A comparison of app versions within a round cannot decide either: a version that first serves such a dialect, or that corrects wrong labels, uploads the same bytes as a flipped build.
Only the device's own loss after the update tells them apart. The SDK could measure it only by a second call of the training function, which doubles the work and repeats the function's side effects. That was not built.

**Bound.** [docs/outliers.md](../../docs/outliers.md#limits) states it: such an update counts with at most its weight and the clip norm, and the [paired guard](../paired-guard.md) pauses the job once a group's scores are 1.5 times worse.

**Test.** `test_flipped_updates_are_accepted_until_the_guard_pauses_the_job` in `tests/integration/coordinator/releases/test_paired_guard.py`. `benchmarks.regression_guard` shows it on trained models.

`test_flipped_update_is_rejected` in `tests/unit/core/aggregation/test_outliers.py` is an expected failure. The bug is open because the check of the device's own loss is untried.
