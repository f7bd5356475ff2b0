# Naming the default optimizer dropped a portfolio's optimizer keys

Status: fixed

An independent tester (a model) set `optimizer.learning_rate = 0.2` in `[defaults]`, and `optimizer.kind = "adaptive"` in one job. That job trained with 1.1.

**Cause.** The job's `kind` was compared with the absent one of `[defaults]`, and not with the kind that those keys imply.

**Fix.** The portfolio and the job file infer the kind with one function. It costs nothing, but the next `apply` of such a file changes that job's settings to the requested ones.

**Test.** `test_job_that_names_the_implied_optimizer_keeps_the_default_keys` in `tests/unit/cli/test_portfolio_file.py`.
