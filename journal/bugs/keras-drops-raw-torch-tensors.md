# The Keras adapter omitted PyTorch tensors that have no Keras variable

Status: fixed

An independent tester (a model) suspected it, and a unit test confirmed it. `save_weights` silently omitted a `torch.nn.Parameter` that is an attribute of a Keras layer, so it was never federated. The same held for `register_buffer` and `add_module`.

The adapter listed only Keras variables and the buffers of wrappers. It now also saves, loads and subtracts the other tensors of each layer's `state_dict`, and refuses one that has the name of a variable. It refuses a job whose model lacks such a tensor, unless the tensor is frozen, so that job must be created again.

Test: `test_torch_tensors_without_a_variable_are_saved_loaded_and_trained` in `tests/unit/client/test_client_keras.py`.
