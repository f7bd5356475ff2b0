# Population shares by script gave the wrong weights

Status: fixed

An independent tester (a model) set shares of 20%, 10% and 70% for `en`, `zh-Hans` and `zh-Hant`, and got 67%, 17% and 17%.
`zh-Hans` was normalized to `zh`, which covers both scripts, and `zh-hant` matched no locale with a region.

Keys are now language ranges, as in targeting, and a locale gets its most specific key. A key with a variant, which no stratum has, is refused.
A job of 0.5.0 has stored `zh-Hans` as `zh`. That still covers simplified Chinese, and no longer traditional Chinese if `zh-Hant` has a key.
The plan of a job with a script's share now depends on the likely scripts in `langcodes`, as the reading of its keys always has.

`test_most_specific_share_covers_a_locale` in `tests/unit/core/settings/test_stratum_names.py` shows it.
