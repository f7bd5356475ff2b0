"""Applies a round's mean delta to each tensor according to its role."""

import math
from collections.abc import Callable, Mapping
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
from rookfl.core.optimizers.whitened import convert_to_adaptive, scale_state
from rookfl.core.privacy.optimizer import PrivateOptimizer
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.records.manifest import Manifest
from rookfl.core.settings.optimizer import (
    AdamConfig,
    AdaptiveConfig,
    AverageConfig,
    OptimizerConfig,
    WhitenedConfig,
)
from rookfl.core.settings.privacy import resolve_whitened_config
from rookfl.core.tensor_roles import resolve_roles, select_tensors
from rookfl.core.tensor_ties import TiedGroups
from rookfl.tensors import Schema, Tensors
from rookfl.tensors.control_variates import is_control
from rookfl.tensors.role_inference import Roles, get_lower_bound


def get_effective_optimizer(config: JobConfig) -> OptimizerConfig:
    """Without privacy, `whitened` selects `adaptive`."""
    optimizer = config.optimizer
    if isinstance(optimizer, WhitenedConfig) and not config.privacy:
        return convert_to_adaptive(optimizer)
    return optimizer


def create_optimizer(config: JobConfig) -> ServerOptimizer:
    if config.privacy and isinstance(config.optimizer, WhitenedConfig):
        return PrivateOptimizer(config.optimizer)
    encoding = "float32" if config.secure_aggregation else config.assigned_upload_encoding
    has_differences = config.download_differences and config.download_encoding == "int8"
    options = config.download_encoding, encoding, has_differences
    return dispatch.create_optimizer(config.optimizer, *options)


def get_trained_schema(model: Tensors, roles: Roles) -> Schema:
    return {name: model[name].shape for name in sorted(select_tensors(roles, "trained"))}


def load_optimizer_state(
    config: JobConfig, parent: Manifest, blobs: Mapping[str, bytes], model: Tensors, roles: Roles
) -> Tensors | None:
    """Return None if the optimizer would misread the parent's state, and so starts afresh."""
    previous = parent.config
    if not dispatch.is_state_compatible(config.optimizer, previous.optimizer):
        return None
    state = decode_state(parent, blobs)
    if config == previous:
        return state
    previous_roles = resolve_roles(
        previous, model, tensors.get_metadata(blobs[parent.model_digest])
    )
    schemas = (get_trained_schema(model, item) for item in (previous_roles, roles))
    return convert_state(config, previous, state, *schemas)


def decode_state(parent: Manifest, blobs: Mapping[str, bytes]) -> Tensors:
    # Unlike `decode_tensors`, NumPy releases the GIL while it copies.
    views = tensors.view_tensors(blobs[digest]) if (digest := parent.optimizer_digest) else {}
    return {name: view.copy() for name, view in views.items()}


def convert_state(
    config: JobConfig, previous: JobConfig, state: Tensors, previous_schema: Schema, schema: Schema
) -> Tensors | None:
    """Return the optimizer's state for `schema`, or None if the optimizer must start afresh."""
    clip_ratio = config.clip_norm / previous.clip_norm
    if config.privacy and isinstance(config.optimizer, WhitenedConfig) and clip_ratio < 1:
        # The noise is proportional to the clip norm. Its old powers would suppress later steps.
        state = scale_state(state, clip_ratio)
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
    *arguments: Any,
    create_optimizer: Callable[[JobConfig], ServerOptimizer] = create_optimizer,
    **options: Any,
) -> tuple[Tensors, Tensors]:
    """Return the next model and optimizer state. Raises `OptimizerError`.

    The other arguments are those of `compute_steps`, from `state` on.
    """
    schema = get_trained_schema(model, roles)
    steps, state = compute_steps(
        create_optimizer, schema, config, model, roles, *arguments, **options
    )
    return model | {
        name: add_step(name, tensor, restrict_step(name, model, roles, steps[name]))
        for name, tensor in model.items()
        if roles[name] != "frozen"
    }, state


def compute_steps(
    create_optimizer: Callable[[JobConfig], ServerOptimizer],
    schema: Schema,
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
    publishes_average: bool = False,
) -> tuple[Tensors, Tensors]:
    """Return each tensor's step and the next state. The optimizer receives those of `schema`."""
    steps = tensors.split_vector(mean_delta, delta_schema)
    if schema:
        optimizer = create_optimizer(config)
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
            publishes_average=publishes_average,
        )
        step, state = optimizer.compute_step(inputs)
        for name, tensor in tensors.split_vector(step, schema).items():
            if roles[name] == "trained":
                steps[name] = tensor
        for names in tied_groups:
            steps |= dict.fromkeys(names, steps[names[0]])
    return steps, state


def restrict_step(name: str, model: Tensors, roles: Roles, step: Vector) -> Vector:
    """Rounding, or a faulty device, can take a small variance below 0 and the output to NaN."""
    tensor = model[name]
    if is_control(name) or not tensors.is_float_tensor(tensor):
        return step
    bound = get_lower_bound(name, roles[name], model)
    return step if bound is None else np.where(tensor + step < bound, 0, step)


def add_step(name: str, tensor: NDArray[Any], step: Vector) -> NDArray[Any]:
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


def compile_optimizers() -> None:
    """Compile every loop now, so that no publication waits for the compiler."""
    model: Tensors = {"matrix": np.eye(9, 8, dtype=np.float32), "vector": np.ones(8, np.float32)}
    for optimizer, metrics in (
        (dispatch.create_optimizer(AdaptiveConfig()), {}),
        (dispatch.create_optimizer(AdaptiveConfig()), {"accuracy": 0.01, "loss": 4.6}),
        (PrivateOptimizer(resolve_whitened_config(WhitenedConfig())), {}),
    ):
        state: Tensors = {}
        for number in (1, 2):
            release = ReleaseInfo(1.0, number, random_tensors=("matrix",))
            inputs = StepInput(model, np.full(80, -0.01), state, number, 1.0, 1.0, metrics, release)
            _, state = optimizer.compute_step(inputs)
