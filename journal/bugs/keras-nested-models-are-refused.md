# An unchanged Keras network with two nested functional models was refused

Status: fixed

An independent tester (a model) found this regression of [the options in a key](keras-operands-swap-wrapped-layers.md). An app that built an ensemble in `train` failed in round 2.

**Cause.** The options came from `get_config`, and that of a functional model names its input and output layers, with the process's counters.

**Fix.** A nested model has no options of its own. It is described by its structure, recursively. [The design](../adapters.md#keras-what-may-a-layers-identity-depend-on) lists the swaps that the same change fixes.
A `get_config` that raises an exception no longer fails `save_weights`.

**Cost.** Keys take 0.31 s of CPU instead of 0.02 s for 64 symmetric branches, and under 0.01 s for ResNet50, as before. No release has the former keys.

**Test.** `test_equivalent_networks_have_equal_outputs` in `tests/unit/client/test_client_layer_identity.py`.
