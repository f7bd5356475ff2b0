# An unreachable version 0 hid the flags of its job

Status: fixed

An independent tester (a model) made version 0 of a flagged job with a `[source]` unreachable. An upload of an extension of its flagged version was then released without a gate.

**Cause.** That job counted as a possible copy, and the search from each copy omitted the jobs of all others, with their flags.

**Fix.** The search keeps those jobs, and only starts from none of them again.

**Test.** `test_unreachable_initial_model_hides_no_flag_of_its_job` in `tests/integration/test_unreachable_flags.py`.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
