# A mistyped AWS variable was a Rust panic

Status: fixed

An independent tester (a model) ended `AWS_ACCESS_KEY_ID` with a newline, and gave `AWS_ENDPOINT_URL` no scheme. `backup create` printed a traceback, and an aggregator
blamed the store's speed (3 of 3 runs).

**Cause.** obstore panics at a value that it cannot put into a request, and a panic is no `Exception`.

**Fix.** The variables are checked first, and each request then fails with the variable's name. Any other panic becomes an ordinary error of the store.

**Cost and limits.** None known.

**Test.** `test_invalid_variable_is_named` in `tests/integration/storage/test_objects.py`.
