# `privacy plan` printed a job file that `job create` refused

Status: fixed

An independent tester (a model) planned 500 rounds at epsilon 1 for 40 million devices. The product of the plan's separation and cohort exceeded the limit of excluded devices.

**Cause.** The planner checked only the cohort's size.

**Fix.** It builds each candidate's configuration, and keeps only the valid ones. It costs nothing that a user notices.

**Test.** `test_plan_of_many_rounds_is_a_valid_job_or_is_refused` in `tests/unit/core/privacy/test_budget_plans.py`.
