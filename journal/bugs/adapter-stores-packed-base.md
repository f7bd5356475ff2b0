# An adapter contained the packed weights of a Quanto base

Status: fixed

An independent tester (a model) saved a LoRA adapter on a Quanto base, and got 1.4 MB instead of 69 kB. The base's weights were averaged, as were GLoRA's constant zeros, so a private job refused both files.

**Cause.** [An earlier fix](qlora-adapter-contains-base-state.md) looked for a frozen `weight` in `state_dict()`, where Quanto stores only its parts.

**Fix.** `get_roles` also looks among the parameters. It freezes the buffers of a layer with an integer `qweight`, as GPTQ and AWQ have, and GLoRA's zeros.
Another tester found the same with HQQ, whose packed weight is `W_q`.
MonteCLoRA's buffers stay averaged, because training updates them.

**Tests.** `test_packed_weights_of_the_base_are_omitted`, which imitates the entries, and `test_zeros_of_glora_are_frozen` in `tests/unit/client/test_client_huggingface.py`.
The tester's script passed with Quanto itself. No real GPTQ, AWQ or HQQ base was run with the fix.
