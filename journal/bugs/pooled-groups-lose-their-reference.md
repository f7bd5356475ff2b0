# Harm during the absence of pooled locales was missed, or was in the last good version

Status: fixed

A tester (a model) found two cases at unit level. Ten locales were absent from version 35 to 100, returned with 4 of 600 devices each, and had a tripled loss from version 45 on.

- If they had always been pooled, no regression was found. Their devices used the reference of all devices, and none used the pool's.
- If they had been groups of their own, their devices found the harm against version 19, but the regression named the pool's reference, 79.

**Fix.** A group without a reference uses its pool's. A pooled group with its own reference advances it if its devices and the pool both confirm the candidate,
and otherwise that reference bounds the last good version of a harmed pool.

**Failed attempt.** Without that advance, a locale near the minimum group size kept an old reference, and three tests named version 19 instead of 24 to 44.

**Test.** `test_harm_during_the_absence_of_pooled_locales_is_not_in_the_last_good_version` in `tests/unit/core/quality/test_guard.py`.
