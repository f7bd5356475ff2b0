# Attribute values outside ASCII shared a stratum if their lengths were equal

Status: fixed

An independent tester (a model) found that the regions 北京 and 上海 formed one stratum, so the dropout of one was not corrected.
`format_stratum` replaced each character outside a small ASCII set with `_`, which also merged `a/b` and `a:b`.

In format 5 a name keeps letters of every script. If it still loses a character, or exceeds 24 bytes, a digest of the value follows.
`population_shares` accepts such values as keys, and a key with `_` in their place still covers them.
A name can be 9 bytes longer per attribute. The strata of such values are renamed at the upgrade, and start new histories.

`tests/unit/core/settings/test_stratum_names.py` shows it.
