# A simulation from an earlier one's model swapped two Keras layers

Status: fixed

An independent tester (a model) passed `versions[-1].model` to `simulate_job`. Two embeddings of a network with the other order of operands were swapped, without an error.

**Cause.** The simulator encoded the arrays without their [layer names](keras-operand-order-swaps-weights.md). The result looked like a file of 0.6.0, which loads by order.

**Fix.** A simulation keeps the record of the arrays that it gets. Arrays without one stay without one, so `load_weights` refuses them there as it does in an app.

**Cost.** A simulation from copied arrays is refused if the order could swap two of the network's layers. Pass the file instead.

**Test.** `test_simulation_and_evaluation_identify_the_layers` in `tests/unit/client/test_client_layer_names.py`.
