"""Conversion between a PyTorch module and a job's tensors. `rookfl.client` does not import it."""

import re
import reprlib
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from rookfl.client.pytorch.aliases import create_view, find_owners, has_equal_layout
from rookfl.client.pytorch.names import match_names
from rookfl.client.pytorch.proximal import discard_term, is_term_lost, set_term
from rookfl.client.tied_copies import record_base_names
from rookfl.client.training import Metrics, TrainingResult, subtract_tensor
from rookfl.core.tensor_ties import encode_aliases
from rookfl.tensors import Metadata, Tensors, encode_tensors
from rookfl.tensors.control_variates import split_controls
from rookfl.tensors.role_inference import Roles, encode_roles, infer_buffer_role, is_statistic

_State = dict[str, torch.Tensor]

_PARALLEL_WRAPPERS = (torch.nn.DataParallel, torch.nn.parallel.DistributedDataParallel)

# Holds the `names` and the ignored tensors of the last `load_module`. Each submodule has the
# attribute, so that a wrapper, the wrapped module and a copy all find it.
_OPTIONS_ATTRIBUTE = "_rookfl_load_options"

# The entries that bitsandbytes and Quanto add to `state_dict()`. The group is their layer's prefix.
_QUANTIZATION_STATE_PATTERN = re.compile(
    r"(.*\.|)(?:weight\..+|SCB|weight_format|(?:in|out)put_scale)"
)

_formatter = reprlib.Repr()
_formatter.maxstring = 200


def get_roles(module: torch.nn.Module) -> Roles:
    """Return the role of each tensor of `module.state_dict()`."""
    roles: Roles = {}
    state, constant_ids = _get_state(module), _find_adapter_constants(module)
    # Quanto's `state_dict()` has only the parts of each weight.
    tensors = dict(module.named_parameters(remove_duplicate=False)) | state
    for name, tensor in state.items():
        is_constant = id(tensor) in constant_ids or _is_frozen_quantization_state(name, tensors)
        if tensor.requires_grad:
            roles[name] = "trained"
        elif isinstance(tensor, torch.nn.Parameter) or is_constant:
            roles[name] = "frozen"
        else:
            roles[name] = infer_buffer_role(name, _convert_to_array(tensor))
    return roles


def save_module(module: torch.nn.Module, path: str | Path, *, include_frozen: bool = True) -> None:
    """Write the parameters and buffers, and their roles. Tied weights are stored once.

    Without `include_frozen`, every device must have its own copy of the frozen tensors.
    """
    while isinstance(module, _PARALLEL_WRAPPERS) or hasattr(module, "_orig_mod"):
        module = next(module.children())
    if include_frozen and (quantized_names := _list_quantized_names(module)):
        raise ValueError(
            f"the module has the quantized weights {_formatter.repr(quantized_names)}, which "
            "cannot be trained or stored; save it before quantization, or pass include_frozen=False"
        )
    Path(path).write_bytes(encode_module(module, lambda _: include_frozen, {}))


def encode_module(
    module: torch.nn.Module, is_frozen_included: Callable[[str], bool], metadata: Metadata
) -> bytes:
    """Return a safetensors file. `is_frozen_included(name)` selects among the frozen tensors."""
    state, roles = _get_state(module), get_roles(module)
    for name, tensor in state.items():
        # A new observer is infinite. Frozen, it would stay so; averaged, its job is refused.
        is_buffer = not isinstance(tensor, torch.nn.Parameter)
        if is_buffer and is_statistic(name) and not tensor.isfinite().all():
            roles[name] = "averaged"
    # An adapter's constants can be random, so a device could not create them.
    constant_ids = _find_adapter_constants(module)
    first_names = {id(tensor): name for name, tensor in reversed(state.items())}
    owners = find_owners(state)
    # An app of release 0.6.0 needs each name that is not frozen, even if it has another's memory.
    names = [
        name
        for tensor_id, name in first_names.items()
        if roles[name] != "frozen"
        or (owners[name] == name and (tensor_id in constant_ids or is_frozen_included(name)))
    ]
    alias_metadata = encode_aliases({name: owners[name] for name in names if owners[name] != name})
    arrays = {name: _convert_to_array(state[name]) for name in names}
    role_metadata = encode_roles({name: roles[name] for name in names})
    return encode_tensors(arrays, {"format": "pt", **role_metadata, **alias_metadata, **metadata})


def load_module(
    module: torch.nn.Module,
    model: Tensors,
    *,
    names: Mapping[str, str] | None = None,
    ignore_unknown: bool = False,
    ignore_missing: bool = False,
) -> None:
    """Copy `model` into `module`, which keeps its dtypes, device and ties.

    `names` maps the job's tensor names to the module's, where `match_names` does not.
    With `ignore_unknown`, tensors that the module lacks are allowed, and get a delta of zero.
    With `ignore_missing`, tensors that the job lacks are allowed, and stay on the device.
    """
    model, _ = split_controls(model)
    options: dict[str, Any] = {"names": dict(names or {})}
    for submodule in module.modules():
        vars(submodule)[_OPTIONS_ATTRIBUTE] = options
    # `get_extra_state` can return another tensor in each call.
    state = _get_state(module)
    targets = _match_tensors(module, state, model)
    problems = []
    if not ignore_missing and (missing_names := _list_missing_names(module, state, targets)):
        problems.append(
            f"lacks the module's tensors {_formatter.repr(missing_names)} "
            "(pass ignore_missing=True to keep them on the device)"
        )
    unknown_names = _list_unknown_names(model, targets)
    if unknown_names and not ignore_unknown:
        problems.append(
            f"has the unknown tensors {_formatter.repr(unknown_names)} "
            "(pass ignore_unknown=True to leave them untrained, or names= to rename them)"
        )
    if problems:
        raise ValueError(f"the job's model {' and '.join(problems)}")
    options["ignored_names"] = unknown_names
    for name, target in targets.items():
        # `copy_` would broadcast a wrong shape.
        if model[name].shape != target.shape:
            raise ValueError(
                f"tensor {name!r} has shape {model[name].shape} in the job's model "
                f"and {tuple(target.shape)} in the module"
            )
    for name in dict.fromkeys(_select_loaded_names(targets).values()):
        targets[name].detach().copy_(torch.tensor(model[name]))
        discard_term(targets[name])
    _set_extra_states(module, state, targets)


def _set_extra_states(module: torch.nn.Module, state: _State, targets: _State) -> None:
    loaded_ids = set(map(id, targets.values()))
    names = [name for name in state if name.endswith("_extra_state")]
    if loaded := {name: state[name] for name in names if id(state[name]) in loaded_ids}:
        # A wrapper's hooks rename its tensors, so only `load_state_dict` finds each owner.
        whole_state = module.state_dict(keep_vars=True)
        whole_state.update(loaded)
        module.load_state_dict(whole_state, strict=False)


def add_proximal_gradient(module: torch.nn.Module, model: Tensors, proximal_mu: float) -> None:
    """Make the next optimizer step also subtract `lr * proximal_mu * (module - model)`.

    Call it at least once before each step. It leaves `.grad` unchanged.
    """
    targets = _match_tensors(module, _get_state(module), model)
    # A file that stores both names of a tied weight must not double its term.
    for name in dict.fromkeys(_select_loaded_names(targets).values()):
        parameter = targets[name]
        if parameter.requires_grad:
            difference = parameter.detach() - torch.tensor(model[name]).to(parameter)
            set_term(parameter, difference, proximal_mu)


def create_result(
    module: torch.nn.Module, model: Tensors, example_count: int, metrics: Metrics | None = None
) -> TrainingResult:
    """Return the change of `module` since `load_module(module, model)`."""
    targets = _match_tensors(module, _get_state(module), model)
    ignored_names = set(_get_load_options(module).get("ignored_names", ()))
    if lost_names := [n for n in _list_unknown_names(model, targets) if n not in ignored_names]:
        raise ValueError(
            f"the module lacks the tensors {_formatter.repr(lost_names)}, whose change would be "
            "lost; pass the module that load_module has loaded, with the same tensor names"
        )
    loaded_names = _select_loaded_names(targets)
    bases, base_names = {}, {}
    for name, loaded_name in loaded_names.items():
        bases[name], loaded = model[loaded_name], targets[loaded_name]
        if not has_equal_layout(loaded, targets[name]):
            bases[name] = create_view(torch.tensor(bases[name]), loaded, targets[name]).numpy()
        elif name != loaded_name:
            base_names[name] = loaded_name
    delta = {
        name: _compute_delta(name, targets[name], bases[name])
        if name in targets
        else np.zeros(array.shape, np.float32)
        for name, array in model.items()
    }
    record_base_names(model, base_names)
    return TrainingResult(
        delta, example_count, is_delta=True, metrics=metrics or {}, base_names=base_names
    )


def _compute_delta(name: str, tensor: torch.Tensor, base_array: NDArray[Any]) -> NDArray[Any]:
    # The base is rounded to the module's dtype here, because NumPy has no bfloat16.
    base = torch.tensor(base_array).to(tensor.dtype)
    if is_term_lost(tensor, base):
        raise ValueError(
            f"tensor {name!r} was trained without its proximal term, which only the step of a "
            "torch.optim.Optimizer applies; use one, or replace add_proximal_gradient by adding "
            "proximal_mu * (parameter - downloaded value) to each gradient"
        )
    return subtract_tensor(_convert_to_array(tensor), _convert_to_array(base))


def _match_tensors(module: torch.nn.Module, state: _State, model: Tensors) -> _State:
    """Return the module's tensors in its order, under the names that they have in `model`."""
    renamings = _get_load_options(module).get("names", {})
    model_names = {renamings.get(name, name): name for name in model}
    matches = match_names(model_names, state, _get_adapter_name(module))
    indices = {name: index for index, name in enumerate(state)}
    names = sorted(matches, key=lambda name: indices[matches[name]])
    return {model_names[name]: state[matches[name]] for name in names}


def _select_loaded_names(targets: dict[str, torch.Tensor]) -> dict[str, str]:
    """Return the name that each of `targets` is loaded from.

    The copies of a tied weight can differ. The last whole one is loaded, as by `load_state_dict`,
    but never a buffer or a frozen copy instead of a trained one.
    """
    owners = find_owners(targets)
    kinds = {name: (tensor.numel(), tensor.requires_grad) for name, tensor in targets.items()}
    last_names = {owner: name for name, owner in owners.items() if kinds[name] == kinds[owner]}
    return {name: last_names[owner] for name, owner in owners.items()}


def _get_load_options(module: torch.nn.Module) -> dict[str, Any]:
    options = (vars(submodule).get(_OPTIONS_ATTRIBUTE) for submodule in module.modules())
    return next(filter(None, options), {})


def _list_unknown_names(model: Tensors, targets: dict[str, torch.Tensor]) -> list[str]:
    # Older checkpoints store masks and other constants that a module now computes.
    names = sorted(model.keys() - targets.keys())
    return [name for name in names if infer_buffer_role(name, model[name]) != "frozen"]


def _get_adapter_name(module: torch.nn.Module) -> str:
    """Return the name of PEFT's active adapter."""
    for submodule in module.modules():
        # In a model of Transformers, the attribute is a method.
        if isinstance(names := getattr(submodule, "active_adapters", None), list) and names:
            return str(names[0])
    return "default"


def _list_missing_names(module: torch.nn.Module, state: _State, targets: _State) -> list[str]:
    loaded_ids = set(map(id, targets.values()))
    owners = find_owners(state)
    loaded_owners = {
        owner
        for name, owner in owners.items()
        if id(state[name]) in loaded_ids and state[name].numel() == state[owner].numel()
    }
    missing = {
        name: tensor
        for name, tensor in state.items()
        if id(tensor) not in loaded_ids and owners[name] not in loaded_owners
    }
    parameters = [tensor for tensor in missing.values() if isinstance(tensor, torch.nn.Parameter)]
    if not all(tensor.requires_grad for tensor in parameters) or _list_quantized_names(module):
        # The job holds adapters, and the device supplies the base model with its buffers.
        return [name for name, tensor in missing.items() if tensor.requires_grad]
    roles = get_roles(module) if missing else {}
    return [name for name in missing if roles[name] != "frozen"]


def _get_state(module: torch.nn.Module) -> dict[str, torch.Tensor]:
    # With `keep_vars`, the names of a tied weight map to one object.
    return {
        name: value
        for name, value in module.state_dict(keep_vars=True).items()
        if isinstance(value, torch.Tensor) and not value.is_quantized
    }


def _find_adapter_constants(module: torch.nn.Module) -> set[int]:
    """Return the `id` of each of PEFT's buffers, except those that training updates."""
    return {
        id(buffer)
        for name, submodule in module.named_modules()
        if type(submodule).__name__ in ("BufferDict", "GloraEmptyPath")
        and type(submodule).__module__.startswith("peft.")
        and not name.endswith("lora_velora_embed")
        for buffer in submodule.buffers()
    }


def _is_frozen_quantization_state(name: str, state: Mapping[str, torch.Tensor]) -> bool:
    # GPTQ, AWQ and HQQ store the scales and the bias beside the packed weight.
    for weight_name in ("qweight", "W_q"):
        packed_weight = state.get(re.sub(r"[^.]+$", weight_name, name))
        if packed_weight is not None and not packed_weight.is_floating_point():
            return True
    match = _QUANTIZATION_STATE_PATTERN.fullmatch(name)
    weight = state.get(f"{match[1]}weight") if match else None
    return isinstance(weight, torch.nn.Parameter) and not weight.requires_grad


def _list_quantized_names(module: torch.nn.Module) -> list[str]:
    def is_quantized(value: object) -> bool:
        if isinstance(value, tuple):
            return any(map(is_quantized, value))
        return isinstance(value, torch.ScriptObject) or getattr(value, "is_quantized", False)

    return [name for name, value in module.state_dict().items() if is_quantized(value)]


def _convert_to_array(tensor: torch.Tensor) -> NDArray[Any]:
    # NumPy would pin the storage, which a per-channel observer resizes.
    tensor = tensor if isinstance(tensor, torch.nn.Parameter) else tensor.clone()
    return (tensor.float() if tensor.dtype == torch.bfloat16 else tensor).numpy(force=True)
