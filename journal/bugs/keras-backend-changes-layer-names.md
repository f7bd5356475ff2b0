# A subclassed Keras model that was saved on TensorFlow was refused on PyTorch and JAX

Status: fixed

An independent tester (a model) found it with two unnamed layers of equal shape. The SDK of 0.6.0 loaded such a file, so this was a regression of [the layers' record](keras-attribute-order-swaps-weights.md).

**Cause.** A layer is named after the first attribute that refers to it. On TensorFlow, that was `_self_unconditional_dependency_names`, which the backend adds to every layer.

**Fix.** A layer is named by [its shortest path](keras-self-attributes-swap-layers.md). The first fix ignored attributes that start with `_self_`. With it, on TensorFlow 2.22 and on PyTorch, a model with nested layers, lists, tuples, dictionaries and variables then had equal records, before and after `fit`. So had a functional one.

**Limit.** TensorFlow is no test dependency, so the test adds its attribute on PyTorch.

**Test.** `test_attributes_of_tensorflow_do_not_name_a_layer` in `tests/unit/client/test_client_keras.py`.
