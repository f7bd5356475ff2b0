# A tied embedding drifted if only its output layer was frozen

Status: fixed

An independent tester (a model) fine-tuned a `state_dict()` with both names of a tied embedding and `frozen_tensors = ["output.*"]`.
In 40 versions, `embedding.weight` grew to 3.4 times its norm, and accuracy with each layer's own tensor fell from 47.4% to 34.4%.

Since [the fix for tied embeddings](tied-embeddings-diverge.md), the PyTorch adapter sends the loaded copy's delta under every name.
Here that copy was frozen, so no device saw the trained one, and nothing opposed its steps.

The adapter's result now names the base of each other copy. If the round freezes that base, the client makes the delta relative to the copy itself.
Devices still load the frozen copy, so the weight stays near its initial value.

`test_copy_of_a_frozen_tied_weight_moves_to_the_trained_value` in `tests/unit/test_client_pytorch.py` shows it.

An app that builds a new `TrainingResult` from the adapter's `tensors` must also pass its `base_names`, or the weight still drifts.
