# Keras layers in attributes that start with `_self_` swapped silently

Status: fixed

An independent tester (a model) found this regression of [the fix for TensorFlow](keras-backend-changes-layer-names.md). An app assigned `_self_attention_norm` and `_self_output_norm` in another order. Its outputs differed by 181%, and its update was published.

**Cause.** The adapter took every attribute with that prefix for one of TensorFlow's.

**Fix.** The prefix rule is deleted. A layer is named by its shortest path of attributes. TensorFlow's containers repeat a layer's attributes one level deeper, so they never have the shortest one. That has no cost.

**Limit.** In one run on TensorFlow, 25 networks had the same records as on PyTorch. It is no test dependency, so `test_attributes_of_tensorflow_do_not_name_a_layer` adds that backend's container on PyTorch.

**Test.** The `block` networks of `test_equivalent_networks_have_equal_outputs` in `tests/unit/client/test_client_layer_identity.py`.
