# The adapters refused a version with control variates

Status: fixed

An independent tester (a model) passed the latest version of such a job to `load_module`, which took the controls for unknown tensors. Keras's `load_weights` did the same.

Both now skip them.

Test: `test_*control_variates_of_a_version*` in `tests/unit/client/test_client_pytorch.py` and `test_client_keras.py`.
