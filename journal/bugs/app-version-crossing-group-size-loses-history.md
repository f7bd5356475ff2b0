# An app version that falls from 20 or more reports to under 10 has no reference

Status: fixed

A developer (a model) found it at unit level. An app version falls from 24 reports to 8 in the round in which its loss rises tenfold, and no alarm comes.

**Cause.** As for [a locale](locale-crossing-group-size-loses-history.md): a large app version has no pool, so the pool's first reference has the harmed level. By the code, the same holds for a large group that uses all its reserved references, such as a locale with two units.

**Not attempted.** Large app versions have no reserved references, so their pools would displace those of attribute values.

**Fix.** The [paired guard](../paired-guard.md). A group's history is a version, which its devices score again, so its earlier size does not matter.

**Tests.** `test_app_version_keeps_its_past_across_the_minimum_group_size` in `tests/unit/core/quality/test_guard.py`.
