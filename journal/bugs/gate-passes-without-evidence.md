# A gate passes a group for which it has no evidence

Status: fixed

A developer (a model) [measured](../gate-groups.md) that with 300 invited devices, a gate passed 25% to 39% of the models that are 5% worse for a 5% group.

Causes: a group below 100 invitations was tested by its mean and not by a bound; one with too few scores for a mean was skipped;
a quarter of such cohorts hold under 4.25% of the group; and equal values gave an interval of no width.

Every group now needs its bound. A group counts if its invitations are compatible with `min_locale_share` of the fleet, and it
refuses the candidate if it has no mean. A group of equal values gets the variance of the other devices.

Cost: with 300 invited from a fleet of many small groups, the gate also refuses nearly every better model, and names the group.
With 6,000 invited the rates are unchanged.

`tests/unit/core/quality/test_gate_accuracy.py` shows both.
