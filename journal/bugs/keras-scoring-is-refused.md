# `evaluate --score`, sweeps and `simulate_job` refused a Keras model with two unnamed equal layers

Status: fixed

An independent tester (a model) found this regression of [the refusal of tensors without metadata](keras-operand-order-swaps-weights.md). 0.6.0 scored the model.

**Cause.** Only the SDK's decoder recorded the layer names. These commands decode a model themselves, and send arrays to worker processes. For the same reason, a simulated phone loaded its layers by order.

**Fix.** They record the file's metadata wherever they pass a model to the user's function or return it.

**Test:** `test_simulation_and_evaluation_identify_the_layers` in `tests/unit/client/test_client_layer_names.py`.
