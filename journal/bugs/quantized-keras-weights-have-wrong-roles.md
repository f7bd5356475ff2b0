# The weights of a quantized Keras layer had wrong roles

Status: fixed

An independent tester (a model) listed two cases, and both repeat.

**After `quantize("float8")`** the scales and their histories were trained, because Keras marks them as trainable and has its optimizer overwrite them.
The server's optimizer took a perceptron's input scale, whose true value is 0.008, to -0.039 at version 10 and to 8.8 at version 60. The accuracy was still 94.2% against 94.5%, in one run each.
A variable with `overwrite_with_gradient` is now averaged, and that scale stays between 0.0076 and 0.0080.

**After `quantize("int8")` or `"int4"`** the packed kernel and its scales were averaged, like any variable without a gradient in a trainable layer.
So `include_frozen=False` kept the base of a LoRA model, and devices uploaded its zeros. A quantized layer's variables without a gradient are now frozen, as in the PyTorch adapter.

**Cost.** An app of 0.6.0 refuses a file that omits those weights, so save with `include_frozen=True` until the apps are updated. A private job refuses a float8 layer's averaged scales unless they are in `frozen_tensors`. Stored jobs keep their roles.

**Tests.** `test_scales_of_a_float8_layer_are_averaged` and `test_quantized_base_of_an_adapter_is_frozen` in `tests/unit/client/test_client_keras.py`.
