# Updates with a flipped sign are accepted

Status: open

The developers recorded this with [the outlier rule](../outliers.md) and [broken builds](../broken-builds.md). No test of the rule depends on a delta's direction.

No verdict on one update can fix it without rejecting honest devices. If a device's targets lie on the other side of the model's outputs, its honest delta under a squared loss
is exactly the negative of another device's. A dialect that contests the majority's labels is such a case, and rejecting it would break the promise of an unbiased model.
The previous mean is no reference either: after a step that overshoots, the whole fleet opposes it.
Telling a build from a dialect needs a comparison of app versions within a round, and so a sum per app version, which would be a new feature.
The regression guard pauses a job that such updates damage.

`test_flipped_update_is_rejected` in `tests/unit/test_open_learning_bugs.py` shows it.
