# A gate does not test a large group whose mean is hidden

Status: fixed

An independent tester (a model) got five times the loss for an app version with 5.3% of the fleet through a gate.
That version nearly equalled a smaller locale, so its mean was hidden, and the gate tested only published means.
A locale that had joined the pool `other` was likewise tested only as a part of it.

The leader now tests each hidden group when the evaluation ends, and stores only the verdicts (`HiddenGroupTest`):
whether it is worse, and the least of eleven tolerances that it passes. A stored mean was rejected, because gates with chosen
tolerances could have searched for it. `_check_coverage` refuses every large group that has neither a mean nor a verdict.

Costs:

- A hidden group is tested with the next lower of those tolerances. The default is one of them.
- The verdicts show a hidden group's worsening within a factor of 2 to 2.5, unless it is significant. Without a goal that holds in both directions.
- An evaluation with a large hidden group must be repeated if 0.5.0 completed it, or if the metric's goal has been reversed since.

`tests/unit/core/quality/test_gate_coverage.py` shows it. The fixture of `tests/unit/core/quality/test_gate.py` had a 10% group without a mean and expected a pass; it now has a mean.
