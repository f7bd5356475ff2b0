# Population shares by script give the wrong weights

Status: open

An independent tester (a model) set shares of 20%, 10% and 70% for `en`, `zh-Hans` and `zh-Hant`, and got 67%, 17% and 17%.
`zh-Hans` is normalized to `zh`, which covers both scripts, and `zh-hant` matches no locale with a region. No fix was tried. Keys with a region, such as `zh-TW`, work.

`test_share_of_a_script_covers_only_its_locales` in `tests/unit/test_open_learning_bugs.py` shows it.
