# A release for `zh-Hans` counts as replacing one for `zh`

Status: fixed

An independent tester (a model) found it. Phones with zh-TW got a release that was listed as superseded, could not be withdrawn, and was dropped 15 releases later.

**Cause.** `covers_targeting` read the range `zh` as a phone's locale, which gains its likely script.

**Fix.** Only the language itself covers a language range.

**Cost.** A job for `zh` can no longer release `--from` one for `zh-Hans`.

**Test.** `test_language_is_not_covered_by_its_likely_script` in `tests/unit/core/records/test_release_targeting.py`.
