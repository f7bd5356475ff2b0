# An app that read its unchanged network from a `.keras` file was refused

Status: fixed

An independent tester (a model) found it with a network that has two heads after `x[:, -1]`. The SDK of 0.6.0 loaded it, so this was a regression of [the layers' keys](keras-operand-order-swaps-weights.md).

**Cause.** A key included constants that were tuples, but no lists. A `.keras` file is JSON, and returns each tuple as a list, and a NumPy scalar as a float.

**Fix.** Sequences have one form in a key, and so do numbers, with six digits. That has no cost.

**Test.** `test_network_from_a_keras_file_loads` in `tests/unit/client/test_client_layer_names.py`.
