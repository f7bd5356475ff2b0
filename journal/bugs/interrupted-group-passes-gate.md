# Interrupted phones counted as scored in the test of a group's completion

Status: fixed

An independent tester (a model) let 104 of 120 phones of one locale report four times the loss for the candidate, and interrupted them before the baseline. The gate passed on the other 16 (4 of 4 runs, plain and secure).

**Cause.** `list_score_shortages` used `scored_count`, which includes reports without a baseline. The means omit those.

**Fix.** A group must also complete both models at a quarter of the overall rate. The test of `scored_count` stays, since interruptions in other groups would otherwise lower the limit for a group that aborts on the candidate.

**Cost.** A masked report has one word for a missing and an invalid baseline, so a secure gate also refuses a group whose baseline is invalid that often.

**Test.** `test_gate_refuses_a_group_whose_devices_are_mostly_interrupted` in `tests/unit/core/quality/test_inexact_scores.py`.
