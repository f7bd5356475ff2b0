"""The step of a model and of its optimizer's state in formats 2 to 5."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from rookfl import tensors
from rookfl.core.config import JobConfig
from rookfl.core.legacy import role_inference_format_3
from rookfl.core.legacy.optimizers.adaptive import AdaptiveOptimizer
from rookfl.core.legacy.optimizers.private import PrivateOptimizer
from rookfl.core.legacy.optimizers.relative_step import RelativeStepOptimizer
from rookfl.core.legacy.rules import get_initial_rules, get_rules
from rookfl.core.legacy.tensor_roles import resolve_roles
from rookfl.core.optimizer_interface import ServerOptimizer, Vector
from rookfl.core.optimizers import dispatch
from rookfl.core.optimizers.plugins import PluginOptimizer
from rookfl.core.records.manifest import Manifest
from rookfl.core.settings.optimizer import (
    AdaptiveConfig,
    OptimizerConfig,
    PluginConfig,
    WhitenedConfig,
)
from rookfl.core.versions import model_step
from rookfl.tensors import Schema, Tensors
from rookfl.tensors.control_variates import is_control
from rookfl.tensors.role_inference import Roles

_FORMAT_2_VARIANCE_SUFFIXES = ("running_var", "moving_variance")


class _UncheckedPluginOptimizer(PluginOptimizer):
    """Before format 5, a state could hold NaN and have any size."""

    def _check_state(self, state: Tensors) -> Tensors:
        return tensors.decode_tensors(tensors.encode_tensors(state))


def get_effective_optimizer(config: JobConfig) -> OptimizerConfig:
    if get_initial_rules(config).replaces_whitened_optimizer:
        return model_step.get_effective_optimizer(config)
    return config.optimizer


def create_optimizer(config: JobConfig) -> ServerOptimizer:
    optimizer, rules = get_effective_optimizer(config), get_rules(config)
    if isinstance(optimizer, WhitenedConfig):
        is_private = config.privacy and rules.replaces_whitened_optimizer
        return PrivateOptimizer(optimizer) if is_private else RelativeStepOptimizer(optimizer)
    if isinstance(optimizer, AdaptiveConfig):
        encoding = "float32" if config.secure_aggregation else config.assigned_upload_encoding
        return AdaptiveOptimizer(optimizer, rules, config.download_encoding, encoding)
    if isinstance(optimizer, PluginConfig) and not rules.rejects_nan_state:
        return _UncheckedPluginOptimizer(optimizer)
    return dispatch.create_optimizer(optimizer)


def _includes_averaged_tensors(config: OptimizerConfig) -> bool:
    """Return whether the state covers the averaged tensors too, as stored format 1 requires."""
    if isinstance(config, WhitenedConfig):
        return not config.adaptive_rate
    return not isinstance(config, PluginConfig)


def get_optimized_schema(config: JobConfig, model: Tensors, roles: Roles) -> Schema:
    """Return the tensors that the optimizer receives. Only trained ones take its step."""

    def is_optimized(name: str) -> bool:
        if get_rules(config).has_tensor_roles:
            return roles[name] == "trained"
        if is_control(name) or not tensors.is_float_tensor(model[name]):
            return False
        is_averaged = tensors.matches_any_pattern(name, config.averaged_tensors)
        return not is_averaged or _includes_averaged_tensors(config.optimizer)

    return {name: model[name].shape for name in filter(is_optimized, sorted(model))}


def load_optimizer_state(
    config: JobConfig, parent: Manifest, blobs: Mapping[str, bytes], model: Tensors, roles: Roles
) -> Tensors | None:
    """Return None if the optimizer would misread the parent's state, and so starts afresh."""
    previous = parent.config
    if not dispatch.is_state_compatible(*map(get_effective_optimizer, (config, previous))):
        return None
    is_same_kind = type(config.optimizer) is type(previous.optimizer)
    if get_rules(config).restarts_on_kind_change and not is_same_kind:
        return None
    state = model_step.decode_state(parent, blobs)
    if not get_rules(config).has_tensor_roles or config == previous:
        return state if config.averaged_tensors == previous.averaged_tensors else None
    previous_roles = resolve_roles(
        previous, model, tensors.get_metadata(blobs[parent.model_digest])
    )
    previous_schema = get_optimized_schema(previous, model, previous_roles)
    return model_step.convert_state(
        config, previous, state, previous_schema, get_optimized_schema(config, model, roles)
    )


def apply_mean_delta(
    config: JobConfig, model: Tensors, roles: Roles, *arguments: Any, **options: Any
) -> tuple[Tensors, Tensors]:
    """Takes the arguments of `model_step.apply_mean_delta`."""
    schema = get_optimized_schema(config, model, roles)
    steps, state = model_step.compute_steps(
        create_optimizer, schema, config, model, roles, *arguments, **options
    )
    next_model = dict(model)
    for name, tensor in model.items():
        if roles[name] != "frozen":
            step = _restrict_step(config, name, model, roles, steps[name])
            next_model[name] = model_step.add_step(name, tensor, step)
        elif not get_rules(config).has_tensor_roles:
            # This turns -0.0 into 0.0.
            next_model[name] = model_step.add_step(name, tensor, np.zeros(tensor.shape))
    return next_model, state


def _restrict_step(
    config: JobConfig, name: str, model: Tensors, roles: Roles, step: Vector
) -> Vector:
    tensor = model[name]
    if not get_rules(config).has_tensor_roles:
        is_averaged = tensors.matches_any_pattern(name, config.averaged_tensors)
        is_variance = is_averaged and name.endswith(_FORMAT_2_VARIANCE_SUFFIXES)
        return np.where(tensor + step < 0, 0, step) if is_variance else step
    if (
        get_rules(config).trains_unclear_tensors
        or is_control(name)
        or not tensors.is_float_tensor(tensor)
    ):
        return model_step.restrict_step(name, model, roles, step)
    return role_inference_format_3.restrict_step(name, roles[name], model, step)
