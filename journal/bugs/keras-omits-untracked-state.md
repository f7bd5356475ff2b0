# The Keras adapter omitted unbuilt layers and PyTorch modules in lists

Status: fixed

An independent tester (a model) found that `save_weights` silently omitted both, so they were never federated.

Neither Keras nor PyTorch tracks a module or parameter in a plain container, and the adapter checked only that the outermost layer was built. `save_weights` now refuses both by name, unless they are frozen and `include_frozen` is false. `load_weights` is unchanged, so installed apps keep working.

Cost: a network with a layer that is never called must build or remove it before it is saved.

Test: `test_torch_state_in_a_plain_container_is_refused` and `test_unbuilt_sublayer_is_refused`.
