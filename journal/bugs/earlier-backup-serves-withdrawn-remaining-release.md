# A backup of 0.6.0 brought back a remaining release that was withdrawn after the upgrade

Status: fixed

This remained from [restore-serves-withdrawn-remaining-release](restore-serves-withdrawn-remaining-release.md), which an independent tester (a model) found.

**Cause.** The refusal exempted earlier formats, because 0.6.0 cannot withdraw a remaining release. The lost cluster may have been upgraded after the backup.

**Fix.** The exemption is deleted.

**Cost.** A restore command of 0.6.0 needs `--withdraw-release` if the job has a remaining release. The refusal says so, and changes nothing.

**Test.** `test_backup_of_format_6_serves_a_remaining_release_only_if_told_to` in `tests/integration/coordinator/releases/test_release_rules.py`.
