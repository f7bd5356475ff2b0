# A withdrawal serves a copy of a flagged model that is unreachable

Status: fixed

An independent tester (a model) left flagged models only on a stopped coordinator. A withdrawal served a copy without their metadata.

**Cause.** The search took unreadable metadata for empty.

**Fix.** It also reads unflagged versions of the same size. If those are unreachable too, a withdrawal, release or rollout fails, unless [the job is unrelated](unrelated-lost-model-blocks-withdrawal.md).

**Cost.** That failure, and two more version records per flagged job.

**Test.** `tests/integration/test_unreachable_flags.py`. It does not cover that failure.

The search for flagged copies and its tests have since been [replaced](../release-provenance.md).
