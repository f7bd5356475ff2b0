# A slight decline of one metric kept the guard's reference at version 0

Status: fixed

An independent tester (a model) let a second metric worsen by 0.05% per round. When the loss doubled at version 30, the guard compared it with the untrained model, and neither paused nor alerted (2 of 2 runs).

**Cause.** A group had one reference for all metrics, and any consistent worsening kept it. In a private job, whose devices all score the oldest reference, one group could keep it for all.

**Fix.** A reference also advances if some metric is consistently better. The version that it leaves becomes the group's `anchor_version`, and a second check compares the same candidate
with that, so a slow decline still accumulates. [The options](../paired-guard.md#one-metric-improves-while-another-declines).

**Cost.** While a group has an anchor, each periodic check is followed by a second one, and retention keeps one more model. In a private job that is another evaluation round. The guard's state has two more fields.

**Test.** `test_slight_decline_of_another_metric_hides_no_harm` in `tests/unit/core/quality/test_guard.py`. `test_slow_decline_accumulates_while_another_metric_improves` shows what the anchor keeps.
