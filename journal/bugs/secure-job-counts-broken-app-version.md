# A secure job lifted its outlier limits for a broken app version

Status: fixed

Independent testers (models) found that a new app version's noise was rejected under `unknown` in one attempt, and published from
the next. No client sends its version with an abort, and the limits came from anonymous norms, so no version ever looked new.

The ticket of a secure round now holds the check-in's app version, so installed apps need no change. Entries and rejections list it.
If a part of the anonymous norms has changed, the limits keep their earlier app versions. A secure manifest thereby shows each
update's app version, as a plain one does.

The test is `test_only_the_app_version_that_set_the_limits_lifts_them` in `tests/integration/key_holder/test_secure_rounds.py`.
