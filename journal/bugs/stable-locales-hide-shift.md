# Constant locales hide a shift, which then pauses a healthy secure job

Status: fixed

An independent tester (a model) found it with 40 locales whose devices report in every round. A locale with a tenfold loss rose from 0 to 22%.

**Cause.** The [estimate of a shift](locale-shift-pauses-secure-job.md) subtracted a sampling bias for each locale, also below 0.

**Fix.** No locale contributes less than 0.

**Cost.** In 200 generated fleets with up to 44 locales, a tenfold loss on a random fifth was found 165 times before, and 164 times after.

**Test.** `test_constant_locales_do_not_offset_a_shift` in `tests/unit/test_guard_secure.py`.
