"""PEFT adapters, such as LoRA, as a job's model. `rookfl.client` does not import it.

A training function uses `load_module` and `create_result` of `rookfl.client.pytorch`.
"""

import json
from pathlib import Path

from peft import PeftConfig, PeftModel, get_peft_model
from transformers import PreTrainedModel

from rookfl.client.pytorch import encode_module, load_module
from rookfl.tensors import decode_tensors, get_metadata

# The metadata key of the JSON object that PEFT stores as adapter_config.json.
_CONFIG_KEY = "rookfl.peft_config"
_ADAPTER_NAME_KEY = "rookfl.peft_adapter_name"
# Each leaves the base model unchanged, or changes it by a deterministic function of its weights.
_REPRODUCIBLE_INITIALIZATIONS = (
    "eva",
    "gaussian",
    "loftq",
    "mica",
    "nora",
    "olora",
    "orthogonal",
    "pissa",
)


def save_adapter(module: PeftModel, path: str | Path) -> None:
    """Write the adapter and its configuration, which every version keeps, without the base."""
    if len(names := list(module.peft_config)) != 1:
        raise ValueError(f"the module has the adapters {names}; expected exactly one")
    if not any(parameter.requires_grad for parameter in module.parameters()):
        raise ValueError("the adapter is frozen; load it with is_trainable=True")
    (adapter_name,) = names
    # PEFT applies the first key of `alpha_pattern` or `rank_pattern` that matches.
    fields = dict(sorted(module.peft_config[adapter_name].to_dict().items()))
    config = json.dumps(fields, default=sorted)
    # This refuses a configuration that `load_adapter` would refuse on every device.
    _decode_config(config)
    metadata = {_CONFIG_KEY: config, _ADAPTER_NAME_KEY: adapter_name}
    # A frozen tensor of the adapter itself is random, so a device could not create it.
    content = encode_module(module, lambda name: adapter_name in name.split("."), metadata)
    Path(path).write_bytes(content)


def load_adapter(base_model: PreTrainedModel, path: str | Path) -> PeftModel:
    """Add the trainable adapter of a `save_adapter` file or of a version to `base_model`."""
    content = Path(path).read_bytes()
    model, metadata = decode_tensors(content), get_metadata(content)
    if _CONFIG_KEY not in metadata:
        raise ValueError(
            f"{path} has no metadata {_CONFIG_KEY}; create the job's model with save_adapter, or "
            "pass a directory with this file and adapter_config.json to PeftModel.from_pretrained"
        )
    config = _decode_config(metadata[_CONFIG_KEY])
    config.inference_mode = False
    is_training = base_model.training
    module = get_peft_model(base_model, config, metadata[_ADAPTER_NAME_KEY])
    load_module(module, model)
    # New layers start in training mode, in which the adapter's dropout would make inference random.
    return module.train(is_training)


def _decode_config(text: str) -> PeftConfig:
    fields = json.loads(text)
    method = fields.get("init_lora_weights")
    if isinstance(method, str) and method.lower() not in _REPRODUCIBLE_INITIALIZATIONS:
        raise ValueError(
            f"init_lora_weights is {method!r}, with which a device may compute another base model; "
            f"expected true, false or one of {', '.join(_REPRODUCIBLE_INITIALIZATIONS)}"
        )
    return PeftConfig.from_peft_type(**fields)
