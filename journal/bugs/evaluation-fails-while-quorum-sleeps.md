# An evaluation fails for lack of a quorum that is known to be asleep

Status: fixed

Seed 1003 of `tests/state_machine/test_evaluation_verdicts.py` showed it, and a developer (a model) diagnosed it. A finished job had sent its devices away for up to 19 minutes, and was then restored and continued.
Its evaluation failed after 30 s with `10 eligible devices are waiting; the quorum is 30`. The manual says that it waits up to 150 s for such devices, and otherwise names their return time.

**Cause.** A job that shares no devices does not wait for all sleepers, because those that have returned are a sample. Its timeout for a quorum used only the new, shorter check-in period.

**Fix.** That timeout does not run while the last sleeper returns within 150 s. If it returns later, the failure names the time. Seed 1003 passes.

**Cost.** An evaluation that lacks a quorum anyway can fail up to 150 s and one timeout later.

**Test.** `test_evaluation_waits_for_a_sleeping_quorum_or_names_its_return` in `tests/state_machine/test_evaluation_restarts.py`.
