# A withdrawal also withdraws another audience's flagged release

Status: fixed

An independent tester (a model) found it. It was a lead from reading. In a test, the withdrawal of a remaining release for `fr` also withdrew a flagged one for `de`.

**Cause.** Every flagged release that some phone could get was skipped, whether or not it would gain phones.

**Fix.** The withdrawal of a remaining release skips only those to which its phones can return.

**Cost.** An app that omits the value that separates the two audiences [could move to the flagged release](withdrawal-moves-undeclared-app-to-flagged-release.md), if no later one targeted it. The withdrawal of the last release still skips all.

**Test.** `test_withdrawal_keeps_the_flagged_release_of_another_audience` in `tests/state_machine/test_release_commands.py`.
