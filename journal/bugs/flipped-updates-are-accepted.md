# Updates with a flipped sign are accepted

Status: open

The developers recorded this with [the outlier rule](../outliers.md) and [broken builds](../broken-builds.md). No test of the rule depends on a delta's direction.

No verdict on one update can fix it without rejecting honest devices. If a device's targets lie on the other side of the model's outputs, its honest delta under a squared loss
is exactly the negative of another device's. A dialect that contests the majority's labels is such a case, and rejecting it would break the promise of an unbiased model.
The previous mean is no reference either: after a step that overshoots, the whole fleet opposes it.
A comparison of app versions within a round cannot decide either: a version that first serves such a dialect, or that corrects wrong labels, uploads the same bytes as a flipped build.
Only the device's own loss after the update tells them apart. The SDK could measure it only by a second call of the training function, which doubles the work and repeats the function's side effects.

**Attempt.** We measured that check on the small LSTM with real text and 400 devices, and rejected an update if the loss rose. A cell has the percentage of honest and of flipped updates that it rejected.

| The loss is measured on | Version 1 | 10 | 40 |
|---|---|---|---|
| All of the device's text | 0, 100 | 10.5, 99.8 | 12.8, 99.0 |
| One window, the same in both calls | 0, 100 | 10.5, 99.8 | 8.0, 99.0 |
| A random window in each call, as a function that shuffles does | 0.8, 98.8 | 22.5, 90.5 | 22.2, 79.0 |

Honest SGD raises the loss of a tenth of the devices, so the check would bias every job against their text. It was not kept.

**Bound.** [docs/outliers.md](../../docs/outliers.md#limits) states it: such an update counts with at most its weight and the clip norm, and the [paired guard](../paired-guard.md) pauses the job once a group's scores are 1.5 times worse.

**Test.** `test_flipped_updates_are_accepted_until_the_guard_pauses_the_job` in `tests/integration/coordinator/releases/test_paired_guard.py`. `benchmarks.regression_guard` shows it on trained models.

`test_flipped_update_is_rejected` in `tests/unit/core/aggregation/test_outliers.py` is an expected failure. A test of a whole app version's share of rising losses could avoid that bias, but needs a new report from every client.
