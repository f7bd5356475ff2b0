# The dashboard cuts off a restored job's version

Status: fixed

A tester (a model) found that version 1,799,538,821,578 showed as 1,799,538,821 in its tile at a width of 1,280 pixels, and as 1799538 in the chart's field.
At 360 pixels it widened the page to 454.

**Fix.** A long value has a smaller font, and the field and the table of attempts have room for such numbers.

**Test.** `test_numbers_of_a_restored_job_are_not_cut_off` in `tests/integration/coordinator/dashboard/test_dashboard_views.py`.
