# An evaluation scores a quantized copy

Status: fixed

An independent tester (a model) passed a gate with a model of 6 times the loss. Devices scored int8 copies, which had rounded away
the weights in which the two models differed, and the release served float32.

Evaluations now name the stored files, also for the prefetch. Devices download about 4 times the bytes for one.

`test_gate_scores_the_values_that_a_release_serves` in `tests/integration/coordinator/releases/test_release_gate.py` shows it.
