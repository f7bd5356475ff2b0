# A version that the harmed locale never measured is named as the last good one

Status: fixed

A developer (a model) found two cases at unit level that [the fix for an offline locale](offline-locale-makes-damaged-version-last-good.md) does not cover.

- Harm begins while its locale is offline. The alarm comes three rounds after the locale's return, and names the last version before that return.
- The harmed locale of a secure job goes offline during a series of worse rounds. The series ends, and so does an alert.

**Cause.** A version is good if every group in its round was steady. A secure job's histograms have no locales, so an absence looks like a recovery.

**Not attempted.** A last good version for each group would make retention keep up to 128 models per metric.

**Fix.** The [paired guard](../paired-guard.md). Each group keeps the last version that its own devices confirmed, and retention keeps at most 16 such models. A secure job names no last good version, and its alert stays until an operator dismisses it.

**Tests.** `test_harm_that_starts_during_an_absence_is_not_in_the_last_good_version` and `test_alert_of_a_secure_job_outlasts_the_absence_of_the_harmed_locale` in `tests/unit/core/quality/test_guard.py`.
