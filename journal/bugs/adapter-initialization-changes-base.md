# A LoRA-GA adapter loaded onto another base model

Status: fixed

An independent tester (a model) found that [the earlier fix](adapter-loads-as-another-model.md) was incomplete. With `init_lora_weights="lora_ga"`,
the logits of version 0 differed from the saved model's by 48%, without an error.

LoRA-GA subtracts a product of gradients from the base, which a device cannot repeat. Only `pissa_niter_N` was refused.
Both functions now accept only the listed methods that load back. `save_adapter` also decodes its configuration as `load_adapter` does.
`loftq` was checked once by hand, because it needs bitsandbytes and SciPy.

Cost: a method that PEFT adds is refused until it is listed.

Tests: `test_initialization_that_a_device_cannot_repeat_is_refused` and `test_accepted_initialization_loads_back` in `tests/unit/client/test_client_huggingface.py`.
