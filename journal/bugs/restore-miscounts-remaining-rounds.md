# A restore gave a job 1.8e12 more rounds, or an unusable `max_version`

Status: fixed

A tester (a model) damaged the version that follows a gap, and restored the backup. The job had 3 rounds left before, and 1,799,540,065,988 afterwards.
A job whose `max_version` was below its latest version got a skipped one, so that `job update` refused every other setting.

**Cause.** The restore added the distance between two version numbers to `max_version`, which already included the dropped gap.

**Fix.** It counts the versions up to `max_version` in the saved numbering, and adds that count to the new version.

**Test.** The two `test_max_version_*` tests of `tests/unit/cluster/test_restore.py`.
