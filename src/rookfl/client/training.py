"""The contract of a device's training function, and the conversion of its result to an update."""

import asyncio
import contextlib
import contextvars
import functools
import inspect
import logging
import math
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from numbers import Integral
from typing import Any, SupportsFloat, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from rookfl.client.http.failover import Content
from rookfl.client.results import UNSAFE_ASSIGNMENT, DeviceRefusalError
from rookfl.client.tied_copies import get_base_names
from rookfl.core.config import TrainingSettings
from rookfl.core.devices.work_plan import WORK_PLAN_KEYS
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.secure.encoding import EncodedUpdate, UnusableUpdateError, encode_update
from rookfl.protocol.device import Assignment
from rookfl.protocol.encodings import decode_quantized, encode_quantized, view_quantized
from rookfl.protocol.errors import ErrorCode
from rookfl.tensors import Tensors
from rookfl.tensors.control_variates import CONTROL_PREFIX, split_controls

T = TypeVar("T")
Metrics = Mapping[str, SupportsFloat]

_INTEGER_KINDS = "biu"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class TrainingResult:
    """`tensors` is the trained model or, with `is_delta`, the trained minus the given model.

    `metrics` evaluate the given model, before training, on the device's data. So do
    `gradients`, which leave the device only in a job with `control_variates`.
    """

    tensors: Mapping[str, ArrayLike]
    example_count: int
    is_delta: bool = False
    metrics: Metrics = field(default_factory=dict)
    gradients: Mapping[str, ArrayLike] = field(default_factory=dict)
    # An adapter maps a copy of a tied weight to the loaded copy, which is the base of its delta.
    base_names: Mapping[str, str] = field(default_factory=dict, kw_only=True)


class AssignedTraining(TrainingSettings):
    """The `settings` of a training function. `controls` has the job's mean gradient, if any.

    The round does not change `frozen_tensors`, and a `TrainingResult` may omit them.
    With `is_evaluation`, only the metrics and the example count of the result are used.
    `is_cancelled` becomes true when the round's task is cancelled, and the function should return.
    The task ends only after that, so that the app's next call of the function cannot overlap it.
    """

    controls: Tensors
    frozen_tensors: frozenset[str] = frozenset()
    is_evaluation: bool = False
    is_cancelled: bool = False
    _read_keys: frozenset[str] = frozenset()

    def __getitem__(self, key: str) -> bool | int | float | str:
        value = super().__getitem__(key)
        self._read_keys |= {key}
        return value

    def get(self, key: str, default: Any = None, /) -> Any:
        try:
            return self[key]
        except KeyError:
            return default

    @property
    def has_read_plan(self) -> bool:
        """Whether the job sets both keys of a work plan, and each has been looked up by name."""
        return self._read_keys >= WORK_PLAN_KEYS


@dataclass(frozen=True, slots=True)
class Update:
    content: Content
    example_count: int
    metrics: Metrics = field(default_factory=dict)
    # `AssignedTraining.has_read_plan` after the call that gave the update.
    has_read_plan: bool = False
    # Replaces `content` and `metrics` in a job with secure aggregation, until it is masked.
    words: EncodedUpdate | None = None


# The function may modify the tensors in place. None, or an example count of 0, declines.
TrainingFunction = Callable[
    [Tensors, TrainingSettings], TrainingResult | Awaitable[TrainingResult | None] | None
]


async def compute_update(
    train: TrainingFunction, model_content: bytes, assignment: Assignment
) -> Update | None:
    """Return None if `train` declines."""
    model, settings = create_arguments(decode_quantized(model_content), assignment)
    if (result := check_result(await call_with_settings(train, model, settings))) is None:
        return None
    result, has_read_plan = _restore_base_names(result, model), settings.has_read_plan
    # Each copy of the model is released before the next is made (journal/device-memory.md).
    del model, settings
    # Until this task yields, the event loop holds the result of the training thread.
    await asyncio.sleep(0)
    # The base is decoded again because `train` may have modified its argument.
    delta, example_count, metrics = _subtract_base(
        result, view_quantized(model_content), assignment, can_overwrite_base=True
    )
    del result
    base = view_quantized(model_content) if assignment.secure else {}
    update = create_delta_update(
        delta, base, example_count, metrics, assignment, None, can_clear_tensors=True
    )
    return replace(update, has_read_plan=has_read_plan)


async def call_training_function(
    train: TrainingFunction, model_content: bytes, assignment: Assignment
) -> object:
    arguments = create_arguments(decode_quantized(model_content), assignment)
    return await call_with_settings(train, *arguments)


async def call_with_settings(
    train: TrainingFunction, model: Tensors, settings: AssignedTraining
) -> object:
    returned: object
    try:
        if inspect.iscoroutinefunction(train):
            returned = train(model, settings)
        else:
            returned = await _call_in_thread(functools.partial(train, model, settings), settings)
        return await returned if inspect.isawaitable(returned) else returned
    except asyncio.CancelledError:
        settings.is_cancelled = True
        raise


async def _call_in_thread(function: Callable[[], T], settings: AssignedTraining) -> T:
    future: Future[T] = Future()
    run_in_context = contextvars.copy_context().run
    # A worker keeps its arguments until after it has woken the loop, and these hold the model.
    arguments = [(future, function)]
    call = asyncio.get_running_loop().run_in_executor(
        None, run_in_context, lambda: resolve_future(*arguments.pop())
    )
    try:
        await asyncio.shield(call)
    except asyncio.CancelledError:
        settings.is_cancelled = True
        # A running function may modify the app's module, which the next call loads.
        while not (future.cancel() or call.done()):
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([call])
        raise
    return future.result()


def resolve_future(future: Future[T], function: Callable[[], T]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function())
        except StopIteration as error:
            # An asyncio future cannot hold this type, and its waiter would hang.
            wrapper = RuntimeError("the training function raised StopIteration")
            wrapper.__cause__ = error
            future.set_exception(wrapper)
        except Exception as error:
            future.set_exception(error)


def create_arguments(base: Tensors, assignment: Assignment) -> tuple[Tensors, AssignedTraining]:
    """Return a training function's arguments, which share their arrays with `base`."""
    model, settings = create_trial_arguments(base, assignment.training)
    settings.frozen_tensors = frozenset(assignment.frozen_tensors)
    settings.is_evaluation = bool(assignment.evaluated_models)
    return model, settings


def create_trial_arguments(
    base: Tensors, training: TrainingSettings
) -> tuple[Tensors, AssignedTraining]:
    """Return the arguments that need no assignment."""
    settings = AssignedTraining(training)
    model, settings.controls = split_controls(base)
    return model, settings


def check_result(result: object) -> TrainingResult | None:
    """Check what a training function returned. None means it declined."""
    if result is None:
        return None
    if not isinstance(result, TrainingResult):
        raise TypeError(
            f"the training function returned a {type(result).__name__}; "
            "expected a TrainingResult or None"
        )
    example_count: object = result.example_count
    if isinstance(example_count, bool) or not isinstance(example_count, Integral):
        raise TypeError(f"example_count is {example_count!r}; expected an integer")
    if result.example_count < 0:
        raise ValueError(f"example_count is {example_count}; expected at least 0")
    return result if result.example_count else None


def create_update(
    result: object, base: Tensors, assignment: Assignment, seed: int | None = None
) -> Update | None:
    """Check and encode what a training function returned for `base`. None means it declined."""
    if (parts := compute_delta(result, base, assignment)) is None:
        return None
    delta, example_count, metrics = parts
    return create_delta_update(delta, base, example_count, metrics, assignment, seed)


def compute_delta(
    result: object, base: Tensors, assignment: Assignment
) -> tuple[Tensors, int, dict[str, float]] | None:
    """Like `create_update`, but return the delta, the example count and the collected metrics."""
    if (result := check_result(result)) is None:
        return None
    return _subtract_base(_restore_base_names(result, base), base, assignment, False)


def _restore_base_names(result: TrainingResult, model: Tensors) -> TrainingResult:
    return replace(result, base_names={**get_base_names(model), **result.base_names})


def _subtract_base(
    result: TrainingResult, base: Tensors, assignment: Assignment, can_overwrite_base: bool
) -> tuple[Tensors, int, dict[str, float]]:
    """Return the delta, the example count and the collected metrics."""
    model, controls = split_controls(_omit_frozen(base, assignment))
    tensors, frozen_names = _omit_frozen(result.tensors, assignment), assignment.frozen_tensors
    # A frozen base never moves, so its delta would accumulate in the other copy without bound.
    base_names = {n: b for n, b in result.base_names.items() if n in tensors and b in frozen_names}
    if not result.is_delta:
        tensors |= {n: result.tensors.get(b, tensors[n]) for n, b in base_names.items()}
    delta = _compute_delta(replace(result, tensors=tensors), model, can_overwrite_base)
    if result.is_delta:
        for name, base_name in base_names.items():
            delta[name] = np.asarray(delta[name] + subtract_tensor(base[base_name], base[name]))
    # Without a gradient, the device leaves a control unchanged.
    gradients = {name: result.gradients.get(name, control) for name, control in controls.items()}
    for name, tensor in _compute_delta(TrainingResult(gradients, 0), controls, False).items():
        delta[CONTROL_PREFIX + name] = tensor
    return delta, int(result.example_count), select_metrics(result.metrics, assignment)


def create_delta_update(
    delta: Tensors,
    base: Tensors,
    example_count: int,
    metrics: Mapping[str, float],
    assignment: Assignment,
    seed: int | None,
    *,
    can_clear_tensors: bool = False,
) -> Update:
    """In a job with secure aggregation no server can check a delta, so this refuses a bad one."""
    if not (secure := assignment.secure):
        return Update(encode_delta(delta, assignment, seed), example_count, metrics)
    try:
        words = encode_update(
            secure.descriptor,
            base,
            delta,
            slice_index=secure.slice_index,
            correction=secure.correction,
            metric_factor=secure.metric_factor,
            example_count=example_count,
            metrics=check_metric_ranges(metrics, assignment),
            generator=np.random.default_rng(seed),
            can_clear_tensors=can_clear_tensors,
        )
    except UnusableUpdateError as error:
        code = ErrorCode.OUTLIER_UPDATE if error.cause else ErrorCode.NON_FINITE_UPDATE
        raise DeviceRefusalError(code, str(error), error.cause or code.value) from error
    except MaskingError as error:
        raise DeviceRefusalError(UNSAFE_ASSIGNMENT, str(error)) from error
    return Update(b"", example_count, words=words)


def encode_delta(delta: Tensors, assignment: Assignment, seed: int | None = None) -> bytes:
    """Return an upload's body. Devices that shared a `seed` would add up their rounding errors."""
    if assignment.secure:
        raise ValueError("the job uses secure aggregation; call run_round or complete_assignment")
    delta, generator = _omit_frozen(delta, assignment), np.random.default_rng(seed)
    # `fit_assignment` narrows both limits to the fraction that fits the link.
    _, row_fraction = assignment.row_fractions
    return encode_quantized(
        delta, assignment.upload_encoding, assignment.exact_tensors, generator, row_fraction
    )


def select_metrics(metrics: Metrics, assignment: Assignment) -> dict[str, float]:
    """Return the metrics that the job collects. No other value may leave the device."""
    values = {}
    for name in filter(metrics.__contains__, assignment.metrics):
        if not isinstance(metrics[name], SupportsFloat):
            raise TypeError(
                f"metric {name!r} is a {type(metrics[name]).__name__}; expected a number"
            )
        values[name] = float(metrics[name])
    return values


def check_metric_ranges(values: Mapping[str, float], assignment: Assignment) -> dict[str, float]:
    """Log each value that the job's means omit, and return those that its servers can parse."""
    for name, value in values.items():
        minimum, maximum = assignment.metric_ranges.get(name, (-math.inf, math.inf))
        # The mean over an empty evaluation set is NaN, which must not cost the update.
        if not (math.isfinite(value) and minimum <= value <= maximum):
            message = "job %s: metric %r is %g; expected a finite value from %g to %g"
            _logger.warning(message, assignment.job_id, name, value, minimum, maximum)
    return {n: v for n, v in values.items() if math.isfinite(v) or n in assignment.metric_ranges}


def subtract_tensor(trained: NDArray[Any], base: NDArray[Any]) -> NDArray[np.float32]:
    """Return `trained - base` in float32, where `base` is first converted as the trainer did."""
    if trained.dtype.kind not in _INTEGER_KINDS:
        # The error of rounding the base to 16 bits is the same on every device. As part of the
        # delta it would reset the float32 model to 16-bit values, and erase small steps.
        base = base.astype(trained.dtype, copy=False)
    elif base.dtype.kind in _INTEGER_KINDS:
        # No signed or floating-point type holds every difference of two 64-bit integers.
        difference = np.subtract(trained, base, dtype=np.uint64, casting="unsafe")
        negation = np.subtract(base, trained, dtype=np.uint64, casting="unsafe")
        delta: NDArray[np.float32] = np.where(
            trained >= base, difference.astype(np.float32), -negation.astype(np.float32)
        )
        return delta
    dtype = np.result_type(trained.dtype, np.float32)
    # A frozen mask may hold infinity.
    with np.errstate(invalid="ignore"):
        return np.asarray(np.subtract(trained, base, dtype=dtype), np.float32)


def _omit_frozen(tensors: Mapping[str, T], assignment: Assignment) -> dict[str, T]:
    frozen_names = set(assignment.frozen_tensors)
    return {name: tensor for name, tensor in tensors.items() if name not in frozen_names}


def _compute_delta(result: TrainingResult, base: Tensors, can_overwrite_base: bool) -> Tensors:
    if result.tensors.keys() != base.keys():
        raise ValueError(
            f"the training result lacks the tensors {sorted(base.keys() - result.tensors.keys())} "
            f"and has the unknown tensors {sorted(result.tensors.keys() - base.keys())}"
        )
    delta = {}
    for name, base_tensor in base.items():
        tensor = np.asarray(result.tensors[name])
        # The subtraction would broadcast a wrong shape into a valid update.
        if tensor.shape != base_tensor.shape:
            raise ValueError(
                f"tensor {name!r} of the training result has shape {tensor.shape}; "
                f"expected {base_tensor.shape}"
            )
        if not np.can_cast(tensor.dtype, np.float64, "same_kind"):
            raise TypeError(
                f"tensor {name!r} of the training result has dtype {tensor.dtype}; "
                "expected floating-point, integer or boolean values"
            )
        is_writable = can_overwrite_base and base_tensor.flags.writeable
        if result.is_delta:
            delta[name] = np.asarray(tensor, np.float32)
        elif is_writable and tensor.dtype == base_tensor.dtype == np.float32:
            delta[name] = np.subtract(tensor, base_tensor, out=base_tensor)
        else:
            delta[name] = subtract_tensor(tensor, base_tensor)
    return delta
