# A withdrawal moved an app without a locale to another language's flagged release

Status: fixed

An independent tester (a model) read it in the code, and the test reproduced it. A job had a flagged release for `de`, one for `fr`, and the last for app 3.0. After the withdrawal of the French one, app 2.0 without a locale got the flagged one.

**Cause.** [The withdrawal spared flagged releases of other audiences](withdrawal-ends-other-audiences.md), although an app that omits the separating value meets the conditions of both.

**Fix.** It spares one only if a later release takes every such app, or if one of the two has other shapes.

**Cost.** Otherwise the flagged release is withdrawn too, also for its own audience.

**Test.** `test_withdrawal_moves_no_app_without_a_locale_to_a_flagged_release` in `tests/state_machine/test_release_commands.py`.
