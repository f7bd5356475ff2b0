# The guard forgets an attribute value's past when an app version retires

Status: fixed

An independent tester (a model) found by reading that the references of a link class or attribute value are named after one app version of their unit.
The name changed once that version had fewer than `min_metric_group_size` reports. Harm that began in that round raised no alarm, and the group's slow decline so far was forgotten.
A small locale that is pooled over the app versions of a unit had the same fault, also when a new version appeared.

A metric's trend now stores the unit of up to 48 app versions. A unit keeps the name under which its largest version was last measured, in both kinds of group.

Cost: under 800 bytes per metric in the job's record.

Tests: `tests/unit/test_guard_attributes.py` has a sudden harm, a slow decline through 17 retirements, and a version that returns with another unit.
