# A withdrawal returns some apps to a flagged version

Status: fixed

An independent tester (a model) withdrew a release for all apps, whose predecessor excluded app 2.0. That app loaded a still earlier release, which the guard had flagged.

**Cause.** The withdrawal checked releases only until it found the first fallback.

**Fix.** It checks every release that some device gets afterwards, and withdraws the flagged and absent ones. A restore with `--serve-release` had the same gap.

**Cost.** A version record is read for each remaining release.

**Test.** `test_withdrawal_returns_no_phone_to_a_flagged_release` in `tests/state_machine/test_release_commands.py`.
