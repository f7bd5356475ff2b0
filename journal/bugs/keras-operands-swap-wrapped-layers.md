# `b * a` instead of `a * b` still swapped two Keras branches that differ in an option

Status: fixed

An independent tester (a model) found this remainder of [the operands' fix](keras-operand-order-swaps-weights.md). The branches were two `TimeDistributed` layers or two `Sequential` towers with different activations, or two convolutions with different `padding`.
The app's update was accepted, although its network computed other outputs.

**Cause.** A key had a fixed list of six options, and only those of the outermost layer. Layers with equal keys counted as symmetric.

**Fix.** If keys are still equal, they also get every constant of the calls, and of the configs of the layers and their sublayers. A longer list would only have moved the next case.
An option counts only if two otherwise equal nodes differ in it, so one that a release of Keras adds changes no key. Sizes, names, seeds and dropout are omitted, since a vocabulary or an app may change them.
The first version applied that rule to keyword arguments too, and still swapped two attention layers of which only one had `use_causal_mask`. The tester's 23 networks now load in each of five equivalent forms.

**Cost and limits.** An app that changes such an option is refused. [A later design](../adapters.md#keras-what-may-a-layers-identity-depend-on) adds lambdas and wrapped PyTorch modules, and says which branches still count as symmetric.

**Test.** The `OPTION_FORMS` of `test_order_of_operands_does_not_swap_weights`, and `test_option_of_a_later_keras_release_changes_no_key`, in `tests/unit/client/test_client_layer_names.py`.
