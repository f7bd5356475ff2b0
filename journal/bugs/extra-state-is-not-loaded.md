# `load_module` did not load a module's extra state

Status: fixed

An independent tester (a model) saw it refuse a module whose `get_extra_state` returns a new tensor, although the file had that tensor.
The advice, `ignore_missing=True`, was worse: a module with the value 1 kept it instead of the job's 3, and uploaded a delta of -2.

**Cause.** The adapter copied into the tensors of `state_dict()`, and compared the objects of two calls. Extra state can be a temporary tensor.

**Fix.** `load_module` reads the state once, and passes a loaded extra state to `load_state_dict`, with the module's own tensors for the rest. Its role stays that of a buffer.
Our first fix found the submodule by the tensor's name. A tester (a model) showed that `checkpoint_wrapper` renames it, so that the state was silently not loaded.
Extra state that is no tensor stays on the device. The Keras adapter does not call `set_extra_state` of a wrapped PyTorch module.

**Cost.** A module with extra state also runs its loading hooks.

**Test.** `test_extra_state_is_loaded_and_averaged` in `tests/unit/client/test_client_pytorch.py`.
