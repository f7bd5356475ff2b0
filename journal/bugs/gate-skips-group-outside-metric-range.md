# A gate passes a large group that has no valid value

Status: fixed

An independent tester (a model) set the range of the loss to [0, 5]. A gate passed a candidate that took a 20% locale from 6 to 60.
It also skipped a metric that was out of range on every device.

Checkpoints stored the same NaN for an invalid value and for an absent one, so the group passed for an older app without that metric.
The sign of the NaN now tells them apart, and 0.5.0 still reads both. A group is exempt from a metric only if some of its reports
lack it and the others are too few for a mean and [for a large group](gate-skips-half-upgraded-group.md). Otherwise it needs a test, and at most three quarters of its values may be invalid for both models.

Costs: a gate refuses an app that always reports NaN for a metric, until that metric is left out of the gate or has the goal "none".
During an upgrade, the invalid values that an aggregator of 0.5.0 has received still count as absent.

`tests/unit/core/quality/test_gate_coverage.py` shows it.
