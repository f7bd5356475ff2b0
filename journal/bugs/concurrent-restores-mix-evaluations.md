# A restore could adopt the evaluations of a concurrent one

Status: fixed

A tester (a model) found this by reading.

**Cause.** Evaluations were uploaded without the fence that protects the version records.

**Fix.** Each upload records its restore's ID and removes the fence. A restore is refused if one of its evaluations has
another ID.

**Cost and limits.** The command of 0.5.0 sends no ID.

**Test.** `tests/integration/cli/test_archives.py::test_restore_refuses_the_evaluations_of_a_concurrent_one`.
