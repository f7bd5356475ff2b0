# The guard misses harm to a spread group that is alone in its small locales

Status: open

This remains of [an independent tester's find](guard-misses-small-app-versions.md). The group has under a tenth of the reports, and each of its locales has fewer than `min_metric_group_size`, all from that group.

Its mean over those locales also rises when the time zones shift between them, so its ratio to the locales' other devices must rise too. Without other devices, that ratio stays 1.
A fix needs a reference for each small locale, which would store the values of a few devices. It was not tried.

Test: `tests/unit/test_guard_attributes.py::test_harm_to_an_app_version_that_is_alone_in_its_locales_is_found`.
