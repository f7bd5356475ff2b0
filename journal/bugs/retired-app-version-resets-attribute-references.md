# The guard forgets an attribute value's past when an app version retires

Status: open

An independent tester (a model) found by reading that the references of a link class or attribute value are named after one app version of their unit.
[A new version no longer changes that name](guard-misses-spread-attribute.md). It still changes once that version has fewer than `min_metric_group_size` reports.
Harm to under a quarter of the devices that begins in exactly that round raises no alarm, and the group's slow decline so far is forgotten.

A fix must store which app versions share a unit, and was not tried.

Test: `tests/unit/test_guard_attributes.py::test_retired_app_version_keeps_the_references_of_an_attribute_value`.
