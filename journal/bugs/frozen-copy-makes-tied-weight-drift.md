# A tied embedding drifted if only its output layer was frozen

Status: fixed

An independent tester (a model) fine-tuned a `state_dict()` with both names of a tied embedding and `frozen_tensors = ["output.*"]`.
In 40 versions, `embedding.weight` grew to 3.4 times its norm, and accuracy with each layer's own tensor fell from 47.4% to 34.4%.

Since [the fix for tied embeddings](tied-embeddings-diverge.md), the PyTorch adapter sends the loaded copy's delta under every name.
Here that copy was frozen, so no device saw the trained one, and nothing opposed its steps.

The adapter's result now names the base of each other copy. If the round freezes that base, the client makes the delta relative to the copy itself.
Devices still load the frozen copy, so the weight stays near its initial value.

`test_copy_of_a_frozen_tied_weight_moves_to_the_trained_value` in `tests/unit/client/test_client_pytorch.py` shows it.

The weight still drifted if an app built a new `TrainingResult` from the adapter's `tensors`. The adapter now also records the bases by the model's arrays (`client/tied_copies.py`),
which `test_rebuilt_result_keeps_the_base_of_a_tied_weight` shows. Only an app that also trains copies of those arrays, as in another process, must pass `base_names` on.
