# The withdrawal of a remaining release leaves its model on a stopped arm's phones

Status: fixed

An independent tester (a model) found it. The command exited with 0, and 8 of 20 phones kept the model.

**Cause.** The check asked whether the job's last release replaces the arm, although that one did not target these phones.

**Fix.** It asks the releases that the phones get afterwards, for every copy that is withdrawn ([release-routing](../release-routing.md)). The command also names other jobs' copies for an entry job now.

**Cost.** Such a withdrawal takes two commands.

**Test.** `test_withdrawal_of_a_remaining_release_waits_for_a_stopped_arm` in `tests/state_machine/test_release_commands.py`.
