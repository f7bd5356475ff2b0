# A private guard's noise alert stayed after its remedy had worked

Status: fixed

An independent tester (a model) got an alert for `locale=other`, and raised `cohort_size` as it advised. Each locale then had its own slice, and the alert stayed and suppressed later ones.

**Cause.** The alert ended only once its own group was measured again, and the pool no longer existed.

**Fix.** A check without a pool ends the pool's alert, if it compares with a version that is at least as old. An alert for a locale that has left the fleet stays until `job resume`, since nothing has compared its versions.

**Test:** `test_noise_alert_of_the_pool_ends_once_its_locales_have_slices` in `tests/unit/core/quality/test_inexact_scores.py`.
