# Ten false scores that arrived first could pause a healthy job

Status: fixed

A tester (a model) found it at unit level. Ten devices of a sample of 500 declared a locale of their own, and reported while the others were still scoring.

**Cause.** A group needed 3% of the scores that had arrived, and false scores need no download.

**Fix.** It needs 3% of the sample, which includes the devices that are still scoring.

**Test.** `test_false_reports_that_arrive_first_form_no_group` in `tests/unit/core/quality/test_guard.py`.
