# The int8 copy biases a converged regression

Status: open

An independent tester (a model) saw a regression with a loss of 0.0100 reported as 0.0128, and 5% worse after 20 rounds. After 60 rounds it is 9% worse, and 17% with plain averaging.

**Cause.** The plain copy rounds to the nearest code, so its error is the same in every round. The devices' deltas push each value to the boundary between two codes.
The excess loss stays below that of the rounding itself, so it matters only if the model's error is about 1% of its outputs or less.

**Attempt.** Rounding each version's copy stochastically lowered the excess loss after 60 rounds from 14% to 0.5%, and with plain averaging from 18% to 3.5%, in a linear simulation.
It was not adopted. The reported loss stays as wrong, every value of an unchanged tensor would change between two copies, which the differences must then carry,
and the optimizer's fit of a penalty assumes the nearest code. Only more bits fix the report: `download_encoding = "float16"` keeps both figures at 0.0100, for twice the bytes and no differences.

**Test:** `test_converged_regression_stays_at_its_optimum` in `tests/unit/core/optimizers/test_trained_models.py`, an expected failure.
