# Updates with a flipped sign are accepted, and so are uploaded weights while a model is young

Status: open

The developers recorded both with [the outlier rule](../outliers.md) and [broken builds](../broken-builds.md). No test of the rule depends on a delta's direction,
and a young model can equal an honest delta. No further fix was tried.

`test_flipped_update_is_rejected` in `tests/unit/test_open_learning_bugs.py` shows it.
