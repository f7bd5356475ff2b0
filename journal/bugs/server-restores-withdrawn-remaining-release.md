# Only the client refused a restore that could undo a withdrawal

Status: fixed

An independent tester (a model) read it in the code. The client of 0.6.0, or a direct request, could still [bring back a remaining release](restore-serves-withdrawn-remaining-release.md).

**Cause.** The request could not tell an omitted `withdrawn_releases` from an empty one, so the check was in the client.

**Fix.** The field's default is null, and the check is in `restore_releases`, which both sides call.

**Cost.** Such a job needs the client of 0.7.0 for its restore.

**Test.** `test_backup_of_format_6_serves_a_remaining_release_only_if_told_to` in `tests/integration/coordinator/releases/test_release_rules.py` also sends the request directly.
