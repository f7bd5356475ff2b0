# A cancelled training function changed the next call's update

Status: fixed

An independent tester (a model) cancelled `run_round` during a step and called it again. The old thread still ran, and its step entered the new update.

A cancelled task now ends only after its training function has returned. A function that ignores `settings.is_cancelled` therefore delays the cancellation.

Test: `test_cancelled_task_ends_after_its_training_function` in `tests/integration/client/test_concurrent_calls.py`.
