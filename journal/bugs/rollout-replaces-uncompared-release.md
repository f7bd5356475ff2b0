# A rollout replaced a release that its gate had never seen

Status: fixed

An independent tester (a model) read that `release rollout` repeats no comparison. The test reproduced it: a routed release was staged at 10%, the entry job released a better model, and the rollout replaced that.

**Cause.** Only the creation of a release checked its baselines.

**Fix.** The rollout of a gated routed release needs a passed comparison with each release of another job that it would replace. The gate's own comparisons count, and so do the last 20 evaluations.

**Cost.** Such a rollout may need one more evaluation, which the refusal names.

**Test.** `test_rollout_needs_a_comparison_with_a_later_release_that_it_replaces` in `tests/integration/coordinator/releases/test_gate_recipients.py`.
