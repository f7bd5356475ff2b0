# A restore serves a remaining release that was withdrawn after the backup

Status: fixed

An independent tester (a model) found it. With `--serve-release 2`, 3 of 3 phones with an older app loaded the withdrawn release 1 again.

**Cause.** One number assumed that withdrawals remove a suffix of the history.

**Fix.** A restore that would serve a remaining release is refused until `--withdraw-release` names the withdrawn ones, or 0 ([release-routing](../release-routing.md)). The tester's script omits that option, so it now ends at the refusal. The test keeps its check.

**Cost.** One more option for such a job. A backup from before format 7 [was exempt at first](earlier-backup-serves-withdrawn-remaining-release.md).

**Test.** `test_restore_serves_a_remaining_release_only_if_told_to` in `tests/integration/coordinator/releases/test_release_rules.py`.
