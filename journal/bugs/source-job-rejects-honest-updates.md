# A job that started from a model of a few steps rejected every honest update

Status: fixed

An independent tester (a model) started a job from version 1 of a model that began at zero. Honest deltas resembled the model, so all were rejected as `weights`, for good.
A new job's model age was 0, which `choose_relaxation` does not treat as young.

Version 0 now inherits the age of a young `source`, and a rollback to it stays young. The first attempt can still be abandoned.
A model file has no age. From it, a fleet of such deltas cannot be told from a fleet that uploads its weights, so the job still waits, and docs/outliers.md names the remedy.

`tests/integration/aggregator/test_young_source.py` shows it.
