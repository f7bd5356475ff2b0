"""PEFT's methods on a tiny transformer. The imports take seconds, so they are in the functions."""

import pytest
import torch
from safetensors.numpy import load_file

from rookfl.client.pytorch import create_result, get_roles, load_module, save_module
from rookfl.tensors import encode_tensors, get_metadata

TOKENS = torch.tensor([[1, 2, 3, 4]])
TARGETS = {"target_modules": ["q_proj"]}
METHODS = [
    ("LORA", {**TARGETS, "use_dora": True, "lora_dropout": 0.5, "task_type": "SEQ_CLS"}),
    ("LORA", {"target_modules": ["embed_tokens"]}),
    ("LOHA", TARGETS),
    ("LOKR", TARGETS),
    ("VERA", {**TARGETS, "r": 4}),
    ("VBLORA", {**TARGETS, "vector_length": 4, "num_vectors": 4}),
    ("IA3", {**TARGETS, "feedforward_modules": []}),
    ("OFT", {**TARGETS, "oft_block_size": 4}),
    ("LN_TUNING", {"target_modules": ["norm"]}),
    ("PROMPT_TUNING", {"task_type": "SEQ_CLS", "num_virtual_tokens": 2}),
]


def create_base():
    from transformers import LlamaConfig, LlamaForSequenceClassification

    sizes = {"vocab_size": 8, "hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
    config = LlamaConfig(**sizes, num_attention_heads=2, pad_token_id=0)
    with torch.random.fork_rng():
        torch.manual_seed(0)
        return LlamaForSequenceClassification(config).eval()


def create_module(method="LORA", options=TARGETS, adapter_name="default"):
    from peft import PeftConfig, get_peft_model

    config = PeftConfig.from_peft_type(peft_type=method, **options)
    module = get_peft_model(create_base(), config, adapter_name).eval()
    for parameter in module.parameters():
        if parameter.requires_grad:
            torch.nn.init.normal_(parameter, std=0.3)
    return module


def assert_equal_outputs(first, second):
    torch.testing.assert_close(first(TOKENS).logits, second(TOKENS).logits)


@pytest.mark.parametrize("adapter_name", ["default", "keyboard"])
@pytest.mark.parametrize(("method", "options"), METHODS)
def test_both_file_formats_load_back(tmp_path, method, options, adapter_name):
    from rookfl.client.huggingface import load_adapter, save_adapter

    module = create_module(method, options, adapter_name)
    save_adapter(module, tmp_path / "model")
    assert not any("mlp" in name for name in load_file(tmp_path / "model"))
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)

    module.save_pretrained(tmp_path)
    model = load_file(next(tmp_path.rglob("adapter_model.safetensors")))
    other = create_module(method, options, adapter_name)
    load_module(other, model)
    assert_equal_outputs(other, module)
    assert not any(delta.any() for delta in create_result(other, model, 1).tensors.values())


def test_frozen_half_of_an_adapter_is_stored(tmp_path):
    from rookfl.client.huggingface import load_adapter, save_adapter

    module = create_module()
    for name, parameter in module.named_parameters():
        parameter.requires_grad = "lora_B" in name
    save_adapter(module, tmp_path / "model")
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)


@pytest.mark.parametrize(
    "suffix", ["weight.absmax", "weight.quant_state.bitsandbytes__nf4", "SCB", "weight_format"]
)
def test_quantization_state_of_the_base_is_omitted(tmp_path, suffix):
    from rookfl.client.huggingface import load_adapter, save_adapter

    def add_bitsandbytes_entry(layer, state, prefix, metadata):
        state[prefix + suffix] = torch.rand(4)

    module = create_module()
    for layer in module.modules():
        if isinstance(layer, torch.nn.Linear) and not layer.weight.requires_grad:
            layer.register_state_dict_post_hook(add_bitsandbytes_entry)
    save_adapter(module, tmp_path / "model")
    assert len(load_file(tmp_path / "model")) == 2
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)


@pytest.mark.parametrize(
    "names",
    [
        ("weight._data", "weight._scale", "input_scale", "output_scale"),
        ("qweight", "qzeros", "scales", "g_idx", "bias"),
        ("W_q", "scale", "zero", "nbits"),
    ],
    ids=["quanto", "gptq", "hqq"],
)
def test_packed_weights_of_the_base_are_omitted(tmp_path, names):
    from rookfl.client.huggingface import load_adapter, save_adapter

    def replace_weight_entry(layer, state, prefix, metadata):
        state[prefix + names[0]] = state.pop(f"{prefix}weight").to(torch.int8)
        state.update({prefix + name: torch.rand(4) for name in names[1:]})

    module = create_module()
    for layer in module.modules():
        if isinstance(layer, torch.nn.Linear) and not layer.weight.requires_grad:
            layer.register_state_dict_post_hook(replace_weight_entry)
    save_adapter(module, tmp_path / "model")
    assert len(load_file(tmp_path / "model")) == 2
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)


def test_zeros_of_glora_are_frozen(tmp_path):
    from rookfl.client.huggingface import load_adapter, save_adapter

    module = create_module("GLORA")
    assert {role for name, role in get_roles(module).items() if "zeros" in name} == {"frozen"}
    save_adapter(module, tmp_path / "model")
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)


@pytest.mark.parametrize("method", ["VERA", "RANDLORA", "TINYLORA"])
def test_constant_projections_are_stored_as_frozen(tmp_path, method):
    from rookfl.client.huggingface import load_adapter, save_adapter

    module = create_module(method, TARGETS | {"r": 4})
    assert set(get_roles(module).values()) == {"trained", "frozen"}
    # A device must use the stored values, and not those of its own generator.
    for name, buffer in module.named_buffers():
        if name.endswith(".default"):
            buffer.normal_()
    save_adapter(module, tmp_path / "model")
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)
    save_module(module, tmp_path / "module", include_frozen=False)
    assert load_file(tmp_path / "module").keys() == load_file(tmp_path / "model").keys()


def test_projection_that_training_updates_is_averaged():
    from peft import VeloraConfig

    roles = get_roles(create_module("LORA", TARGETS | {"velora_config": VeloraConfig()}))
    assert [role for name, role in roles.items() if "velora_embed" in name] == ["averaged"]


def test_unusable_adapter_is_refused(tmp_path):
    from rookfl.client.huggingface import load_adapter, save_adapter

    module = create_module()
    module.save_pretrained(tmp_path)
    with pytest.raises(ValueError, match="create the job's model with save_adapter"):
        load_adapter(create_base(), tmp_path / "adapter_model.safetensors")
    with pytest.raises(ValueError, match="is_trainable=True"):
        save_adapter(module.requires_grad_(False), tmp_path / "model")
    module.add_adapter("second", module.peft_config["default"])
    with pytest.raises(ValueError, match="expected exactly one"):
        save_adapter(module, tmp_path / "model")


def test_overlapping_patterns_keep_their_order(tmp_path):
    from rookfl.client.huggingface import load_adapter, save_adapter

    patterns = {"alpha_pattern": {"self_attn.q_proj": 64, "q_proj": 8}}
    module = create_module("LORA", TARGETS | patterns)
    save_adapter(module, tmp_path / "model")
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)


def test_randomized_base_is_refused(tmp_path):
    from rookfl.client.huggingface import save_adapter

    module = create_module("LORA", TARGETS | {"init_lora_weights": "pissa_niter_4"})
    with pytest.raises(ValueError, match="another base"):
        save_adapter(module, tmp_path / "model")


@pytest.mark.filterwarnings("ignore:.*eva")
@pytest.mark.parametrize(
    "method", [False, "eva", "gaussian", "mica", "nora", "olora", "orthogonal", "pissa"]
)
def test_accepted_initialization_loads_back(tmp_path, method):
    from rookfl.client.huggingface import load_adapter, save_adapter

    module = create_module("LORA", TARGETS | {"init_lora_weights": method})
    save_adapter(module, tmp_path / "model")
    assert_equal_outputs(load_adapter(create_base(), tmp_path / "model"), module)


@pytest.mark.parametrize("method", ["lora_ga", "corda", "astra", "future_method"])
def test_initialization_that_a_device_cannot_repeat_is_refused(tmp_path, method):
    from rookfl.client.huggingface import load_adapter, save_adapter

    module, path = (
        create_module("LORA", TARGETS | {"init_lora_weights": "gaussian"}),
        tmp_path / "m",
    )
    save_adapter(module, path)
    metadata = {
        k: v.replace("gaussian", method) for k, v in get_metadata(path.read_bytes()).items()
    }
    path.write_bytes(encode_tensors(load_file(path), metadata))
    module.peft_config["default"].init_lora_weights = method
    with pytest.raises(ValueError, match=f"{method}.*another base"):
        save_adapter(module, tmp_path / "other")
    with pytest.raises(ValueError, match=f"{method}.*another base"):
        load_adapter(create_base(), path)


def test_configuration_that_peft_cannot_load_is_not_saved(tmp_path):
    from rookfl.client.huggingface import save_adapter

    with pytest.raises(ValueError, match="feedforward_modules"):
        save_adapter(create_module("IA3"), tmp_path / "model")
