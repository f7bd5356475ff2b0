# The guard misses an attribute value that is spread over locales

Status: fixed

An independent tester (a model) gave the 20% of 180 reports with `tier=low`, in six locales, ten times their loss for eight rounds without an alarm.
The group was split by locale, and each part below `min_metric_group_size` was dropped.

If its parts cover under 75% of a group, the group is now also tested as a whole. That mean follows the time zones of the locales, so the
mean of each value's ratio to its locale's mean must worsen too. The ratio alone would raise an alarm when only the other devices improve.

The same tester read that the references were named after the first app version of their unit, so that `1.10` after `1.9` reset them. A unit now keeps its
name, also after [that version retires](retired-app-version-resets-attribute-references.md).

Cost: a pooled group uses one of the [references for attributes](many-attribute-values-disable-pooled-tests.md).
The pooled test is less sensitive if the locales' levels differ widely. The recorded runs were not replayed.

`tests/unit/test_guard_attributes.py` shows both.
