# A withdrawal returned phones to a stopped arm's flagged model

Status: fixed

A developer (a model) found this by reading, and the test reproduced it. An entry job's release had replaced a stopped arm's, which the guard had flagged. Its withdrawal gave the arm's phones that model again.

**Cause.** A withdrawal skips the flagged releases of its own job only.

**Fix.** It is refused with the arm's release as the cause, like one whose files an arm still serves.

**Cost.** Such a withdrawal takes two commands.

**Test.** `test_withdrawal_returns_no_phone_to_the_flagged_model_of_a_replaced_arm` in `tests/state_machine/test_release_commands.py`.
