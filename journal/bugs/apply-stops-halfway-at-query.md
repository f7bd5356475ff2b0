# `rookfl apply` stopped halfway at a query that inherited `initial_model`

Status: fixed

An independent tester (a model) added a query to a portfolio whose `[defaults]` had `initial_model`. The dry run passed, and the real run created the other job and then failed.

**Cause.** Only `source` replaced the default model, and the plan never saw the model.

**Fix.** `initial_model`, `source` and `query` each decide version 0, so a job's own one replaces the others of `[defaults]`. Two in one table are refused when the file is read. It costs nothing.

**Test.** `test_query_inherits_no_model` in `tests/unit/cli/test_portfolio_file.py`.
