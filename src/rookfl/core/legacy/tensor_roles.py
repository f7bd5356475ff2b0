"""The roles of tensors in the rounds of formats 2 to 5."""

from rookfl.core import tensor_roles
from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_rules
from rookfl.tensors import (
    Metadata,
    Tensors,
    decode_tensors,
    get_metadata,
    is_float_tensor,
    matches_any_pattern,
)
from rookfl.tensors.control_variates import is_control
from rookfl.tensors.role_inference import Roles, TensorRole


def resolve_roles(config: JobConfig, model: Tensors, metadata: Metadata) -> Roles:
    if get_rules(config).has_tensor_roles:
        return tensor_roles.resolve_roles(config, model, metadata)
    return {name: _get_format_2_role(config, name, model) for name in sorted(model)}


def preserve_roles(config: JobConfig, model: Tensors, metadata: Metadata, roles: Roles) -> Metadata:
    if get_rules(config).has_stable_roles:
        return tensor_roles.preserve_roles(config, model, metadata, roles)
    return metadata


def decode_model(config: JobConfig, content: bytes) -> tuple[Tensors, Roles]:
    model = decode_tensors(content)
    return model, resolve_roles(config, model, get_metadata(content))


def _get_format_2_role(config: JobConfig, name: str, model: Tensors) -> TensorRole:
    is_float, privacy = is_float_tensor(model[name]), config.privacy
    if privacy and (not is_float or matches_any_pattern(name, privacy.frozen_tensors)):
        return "frozen"
    is_averaged = is_control(name) or matches_any_pattern(name, config.averaged_tensors)
    return "averaged" if is_averaged or not is_float else "trained"
