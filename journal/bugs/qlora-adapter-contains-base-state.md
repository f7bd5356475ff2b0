# An adapter on a quantized base contained the base's quantization state

Status: fixed

An independent tester (a model) saved a LoRA adapter on a 4-bit bitsandbytes base, and got 50 tensors where PEFT saves 8.
A private job refused the file, `load_adapter` refused it on the float32 base, and `load_module` failed after one inference.

bitsandbytes adds entries to `state_dict()` that are no parameters, so `get_roles` made them averaged. They are now frozen if their weight is.
The constants in PEFT's `BufferDict`, such as the projections of VeRA, RandLoRA and TinyLoRA, were averaged for the same reason. They are now frozen,
and stored even with `include_frozen=False`, because they can be random. VeLoRA's projection stays averaged, because training updates it.

Cost: none. A file that was saved earlier keeps its tensors and roles.

Tests: `test_quantization_state_of_the_base_is_omitted`, which imitates the entries, and `test_constant_projections_are_stored_as_frozen` in
`tests/unit/client/test_client_huggingface.py`. The tester's script passed with bitsandbytes itself at 4 bits, and another tester's at 8.
