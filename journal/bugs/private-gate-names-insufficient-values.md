# A private gate's refusal named a cohort and a tolerance that did not suffice

Status: fixed

An independent tester (a model) followed a refusal's advice, and was refused again for a locale, which needed 1.9 times the named cohort. A private job's device scores only once, so an undersized repeat wastes its whole cohort.

**Cause.** The test of the failure counts stopped after an undecided overall count, and each group named its own values.

**Fix.** One refusal names the largest cohort and tolerance that any tested group needs. No verdict changes.

**Test:** `test_remedy_for_a_noisy_overall_count_also_decides_each_locale` in `tests/unit/core/quality/test_inexact_scores.py`.
