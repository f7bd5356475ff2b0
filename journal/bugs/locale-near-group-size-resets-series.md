# A locale's round with under 10 reports restarts its series of worse rounds

Status: fixed

An independent tester (a model) gave a locale 9 and 20 of 100 reports in alternate rounds, and a fivefold loss. No alarm came in 8 rounds, and a harmed version was released without a gate.

**Cause.** A small pool [continues only its own series](single-reports-pause-healthy-job.md), which was stored by the name of its test. With 20 reports, the locale's tests have other names.

**Fix.** All tests of the same devices share one series. An app version needed [another fix](guard-skips-app-version-below-group-size.md).

**Test.** `test_locale_near_the_minimum_group_size_keeps_its_series` in `tests/unit/test_guard_small_groups.py`.
