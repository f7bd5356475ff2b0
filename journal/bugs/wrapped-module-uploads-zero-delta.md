# `create_result` uploaded zeros for the renamed tensors of a wrapped module

Status: fixed

An independent tester (a model) loaded a module with `names`, and passed its `DataParallel` wrapper to `create_result`. The names were kept by the module's identity, and every unmatched tensor got a delta of zero.

The names now follow wrappers and copies. `create_result` refuses an unmatched tensor, unless `load_module` was told to ignore it.

Test: `test_renamed_tensors_follow_wrappers_and_copies` and `test_tensor_that_is_lost_after_loading_is_refused` in `tests/unit/client/test_client_pytorch.py`.
