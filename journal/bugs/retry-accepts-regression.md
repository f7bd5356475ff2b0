# A retry of a blocked job accepts a regression

Status: fixed

An independent tester (a model) found by reading that `job resume` has two meanings with `regression_guard = "alert"`. It makes a blocked job retry at once, and
it accepts the regression, after which the worse versions need no gate. An operator who wanted the first got both.

A resumption of a job in the state `blocked` now leaves the regression as it is.

`tests/integration/coordinator/releases/test_regression_guard.py::test_retry_of_a_blocked_job_accepts_no_regression` shows it.
