"""Applies a round's mean delta to each tensor according to its role."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl import tensors
from rookfl.core.config import JobConfig
from rookfl.core.optimizer_interface import (
    OptimizerError,
    ReleaseInfo,
    ServerOptimizer,
    StepInput,
    Vector,
)
from rookfl.core.optimizers import dispatch
from rookfl.core.optimizers.whitened import convert_to_adaptive
from rookfl.core.privacy.optimizer import PrivateOptimizer
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.settings.optimizer import (
    AdamConfig,
    AdaptiveConfig,
    AverageConfig,
    OptimizerConfig,
    WhitenedConfig,
)
from rookfl.core.tensor_ties import TiedGroups
from rookfl.tensors import Schema, Tensors, role_inference_format_3
from rookfl.tensors.control_variates import is_control
from rookfl.tensors.role_inference import Roles, get_lower_bound

_FORMAT_2_VARIANCE_SUFFIXES = ("running_var", "moving_variance")


def get_effective_optimizer(config: JobConfig) -> OptimizerConfig:
    """Without privacy, a job from format 3 on runs `adaptive` in place of `whitened`."""
    optimizer = config.optimizer
    if (
        isinstance(optimizer, WhitenedConfig)
        and config.initial_rules.replaces_whitened_optimizer
        and not config.privacy
    ):
        return convert_to_adaptive(optimizer)
    return optimizer


def _create_job_optimizer(config: JobConfig) -> ServerOptimizer:
    optimizer = get_effective_optimizer(config)
    is_private = config.privacy and config.rules.replaces_whitened_optimizer
    if is_private and isinstance(optimizer, WhitenedConfig):
        return PrivateOptimizer(optimizer)
    upload_encoding = "float32" if config.secure_aggregation else config.assigned_upload_encoding
    return dispatch.create_optimizer(
        optimizer, config.format_version, config.download_encoding, upload_encoding
    )


def get_optimized_schema(config: JobConfig, model: Tensors, roles: Roles) -> Schema:
    """Return the tensors that the optimizer receives. Only trained ones take its step."""

    def is_optimized(name: str) -> bool:
        if config.rules.has_tensor_roles:
            return roles[name] == "trained"
        if is_control(name) or not tensors.is_float_tensor(model[name]):
            return False
        is_averaged = tensors.matches_any_pattern(name, config.averaged_tensors)
        return not is_averaged or dispatch.includes_averaged_tensors(config.optimizer)

    return {name: model[name].shape for name in filter(is_optimized, sorted(model))}


def convert_state(
    config: JobConfig, state: Tensors, previous_schema: Schema, schema: Schema
) -> Tensors | None:
    """Return the optimizer's state for `schema`, or None if the optimizer must start afresh."""
    if schema == previous_schema:
        return state
    if not (schema and schema.keys() < previous_schema.keys()):
        return None
    if not isinstance(config.optimizer, AdamConfig | AverageConfig):
        # Its state has separate entries for each tensor.
        return state if isinstance(config.optimizer, AdaptiveConfig | WhitenedConfig) else None
    spans = [span for name, span in tensors.iterate_slices(previous_schema) if name in schema]
    return {key: np.concatenate([moment[span] for span in spans]) for key, moment in state.items()}


def apply_mean_delta(
    config: JobConfig,
    model: Tensors,
    roles: Roles,
    state: Tensors,
    mean_delta: Vector,
    delta_schema: Schema,
    step_number: int,
    effective_update_count: float,
    update_norm: float,
    evaluation: Evaluation | None = None,
    release: ReleaseInfo | None = None,
    tied_groups: TiedGroups = (),
) -> tuple[Tensors, Tensors]:
    """Return the next model and optimizer state. Raises `OptimizerError`."""
    steps = tensors.split_vector(mean_delta, delta_schema)
    if schema := get_optimized_schema(config, model, roles):
        optimizer = _create_job_optimizer(config)
        for names in tied_groups:
            total = sum((steps[name] for name in names[1:]), steps[names[0]])
            if isinstance(optimizer, PrivateOptimizer):
                # It normalizes its input, and assumes independent noise of `noise_deviation`.
                steps[names[0]] = total / math.sqrt(len(names))
                schema = {name: shape for name, shape in schema.items() if name not in names[1:]}
            else:
                steps |= dict.fromkeys(names, total / len(names))
        delta, optimized = mean_delta, {name: model[name] for name in schema}
        if tied_groups or len(schema) < len(steps):
            delta = np.concatenate([steps[name].ravel() for name in schema])
        # The reported metrics have no noise.
        reported = {} if config.privacy else evaluation or {}
        metrics = {name: summary.mean for name, summary in reported.items()}
        inputs = StepInput(
            optimized,
            delta,
            state,
            step_number,
            effective_update_count,
            update_norm,
            metrics,
            release=release or ReleaseInfo(),
        )
        step, state = optimizer.compute_step(inputs)
        for name, tensor in tensors.split_vector(step, schema).items():
            if roles[name] == "trained":
                steps[name] = tensor
        for names in tied_groups:
            steps |= dict.fromkeys(names, steps[names[0]])
    next_model = dict(model)
    for name, tensor in model.items():
        if roles[name] != "frozen":
            step = _restrict_step(config, name, model, roles, steps[name])
            next_model[name] = _add_step(name, tensor, step)
        elif not config.rules.has_tensor_roles:
            # This turns -0.0 into 0.0.
            next_model[name] = _add_step(name, tensor, np.zeros(tensor.shape))
    return next_model, state


def _restrict_step(
    config: JobConfig, name: str, model: Tensors, roles: Roles, step: Vector
) -> Vector:
    """Rounding, or a faulty device, can take a small variance below 0 and the output to NaN."""
    tensor = model[name]
    if not config.rules.has_tensor_roles:
        is_averaged = tensors.matches_any_pattern(name, config.averaged_tensors)
        is_variance = is_averaged and name.endswith(_FORMAT_2_VARIANCE_SUFFIXES)
        return np.where(tensor + step < 0, 0, step) if is_variance else step
    if is_control(name) or not tensors.is_float_tensor(tensor):
        return step
    if not config.rules.trains_unclear_tensors:
        return role_inference_format_3.restrict_step(name, roles[name], model, step)
    bound = get_lower_bound(name, roles[name], model)
    return step if bound is None else np.where(tensor + step < bound, 0, step)


def _add_step(name: str, tensor: NDArray[Any], step: Vector) -> NDArray[Any]:
    if tensors.is_float_tensor(tensor):
        with np.errstate(over="ignore"):
            values = np.empty(tensor.shape, np.float32)
            np.add(tensor, step, out=values)
        if not np.isfinite(values).all():
            raise OptimizerError(
                f"the optimizer step of tensor {name!r} overflows float32 or is NaN"
            )
        return values
    limits = None if tensor.dtype == bool else np.iinfo(tensor.dtype)
    minimum, maximum = (limits.min, limits.max) if limits else (0, 1)
    increments, integers = np.rint(step).astype(np.int64).ravel(), tensor.flatten()
    changed = increments != 0
    # Python's integers neither wrap around nor round a large count.
    totals = integers[changed].astype(object) + increments[changed].astype(object)
    integers[changed] = np.clip(totals, minimum, maximum)
    return integers.reshape(tensor.shape)
