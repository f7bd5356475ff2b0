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


def save_adapter(module: PeftModel, path: str | Path) -> None:
    """Write the adapter and its configuration, which every version keeps, without the base."""
    if len(names := list(module.peft_config)) != 1:
        raise ValueError(f"the module has the adapters {names}; expected exactly one")
    if not any(parameter.requires_grad for parameter in module.parameters()):
        raise ValueError("the adapter is frozen; load it with is_trainable=True")
    (adapter_name,) = names
    _check_initialization(module.peft_config[adapter_name])
    # PEFT applies the first key of `alpha_pattern` or `rank_pattern` that matches.
    fields = dict(sorted(module.peft_config[adapter_name].to_dict().items()))
    config = json.dumps(fields, default=sorted)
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
    config = PeftConfig.from_peft_type(**json.loads(metadata[_CONFIG_KEY]))
    _check_initialization(config)
    config.inference_mode = False
    is_training = base_model.training
    module = get_peft_model(base_model, config, metadata[_ADAPTER_NAME_KEY])
    load_module(module, model)
    # New layers start in training mode, in which the adapter's dropout would make inference random.
    return module.train(is_training)


def _check_initialization(config: PeftConfig) -> None:
    if str(method := getattr(config, "init_lora_weights", "")).startswith("pissa_niter_"):
        raise ValueError(
            f"init_lora_weights is {method!r}, which subtracts a randomized SVD from the base "
            "model, so each device would have another base; use 'pissa'"
        )
