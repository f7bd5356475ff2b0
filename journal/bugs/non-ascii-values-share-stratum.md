# Attribute values outside ASCII share a stratum if their lengths are equal

Status: open

An independent tester (a model) found that the regions 北京 and 上海 form one stratum, so the dropout of one was not corrected.
`format_stratum` replaces each character outside a small ASCII set with `_`. No fix was tried. ASCII letters and digits work.

`test_non_ascii_attribute_values_have_their_own_strata` in `tests/unit/test_open_learning_bugs.py` shows it.
