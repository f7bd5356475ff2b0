# A few phones of another locale made a secure job's gate refuse every model

Status: fixed

An independent tester (a model) gave 2 of 200 phones a second locale. The gate refused a model that halved every loss, also with `--min-locale-share 1` (2 of 2 runs).

**Cause.** The key holders sum no slice of two devices, so the smallest large locale joined their pool. It then counted as a large group without a mean, although it was 99% of the pool.

**Fix.** A locale with 90% of the pool's invitations has the pool's mean. The pool takes the smallest locale that reaches that share, if there is one. Otherwise the refusal names the cause, and `--min-locale-share 1` always lifts it.

**Cost and limits.** That locale is listed as `other`, and a gain of the pool's other devices hides up to a ninth as much harm to it. With eight equal locales and 2% to 5% in rare ones, no locale reaches the share, and the
pool [takes part of one](rare-locales-take-large-locale-slice.md). Giving them no weight would be exact for the large locale, but the overall mean would then miss any harm to them.

**Test.** `test_few_devices_of_another_locale_do_not_fail_the_gate` in `tests/unit/core/quality/test_masked_scores.py`.
