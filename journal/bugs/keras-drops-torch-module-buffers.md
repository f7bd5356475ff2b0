# The Keras adapter omitted the buffers of a wrapped PyTorch module

Status: fixed

An independent tester (a model) found it with `BatchNorm1d`: the published model had an accuracy of 0.43 instead of 1. The wrapper has Keras variables only for parameters.

The adapter now saves, loads and subtracts the buffers too. It refuses a job whose model lacks them, so such a job must be created again.

Test: `test_buffers_of_a_torch_module_are_saved_loaded_and_trained` in `tests/unit/client/test_client_keras.py`.
