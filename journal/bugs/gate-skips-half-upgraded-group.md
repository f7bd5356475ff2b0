# A gate exempts a large group from a metric once older apps outnumber its newer ones

Status: fixed

A developer (a model) reproduced a reported lead in a unit test. Among about 215 devices, a candidate raised the loss of a locale's 9 upgraded ones from 2 to 5.
The gate refused for lack of evidence if 0 or 7 more devices of that locale had an older app without the metric. With 10 such devices, it passed.

**Cause.** A group with too few values for a mean was [exempt](gate-skips-group-outside-metric-range.md) if most of its reports lacked the metric, however large the rest was.

**Fix.** It is exempt only if its devices with the metric are too few to be a large group themselves.

**Cost.** While an app with a new metric is rolled out, a small cohort lacks evidence more often. The refusal names `cohort_size` and `min_locale_share`.

**Test.** `test_older_apps_do_not_exempt_a_group_that_is_large_without_them` in `tests/unit/core/quality/test_gate_coverage.py`.
