# A job that starts from a model of a few steps can reject every honest update

Status: open

An independent tester (a model) started a job from version 1 of a model that began at zero. Honest deltas resembled the model, so all were rejected as `weights`.
A new job's model age is 0, which `choose_relaxation` does not treat as young. No fix was tried; the source's age would have to be inherited. `reject_outliers = false` turns the test off.

`test_job_from_a_young_source_accepts_honest_updates` in `tests/unit/test_open_learning_bugs.py` shows it.
