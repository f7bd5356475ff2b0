"""The contract of a device's training function, and the conversion of its result to an update."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from numbers import Integral

import numpy as np
from numpy.typing import ArrayLike

from rookfl.core.config import TrainingSettings
from rookfl.core.tensors import Tensors
from rookfl.protocol.device import Assignment
from rookfl.protocol.encodings import decode_quantized, encode_quantized


@dataclass(frozen=True, slots=True)
class TrainingResult:
    """`tensors` is the trained model or, with `is_delta`, the trained minus the given model."""

    tensors: Mapping[str, ArrayLike]
    example_count: int
    is_delta: bool = False


# The function may modify the tensors in place. None, or an example count of 0, declines.
TrainingFunction = Callable[
    [Tensors, TrainingSettings], TrainingResult | Awaitable[TrainingResult | None] | None
]


async def compute_update(
    train: TrainingFunction, model_content: bytes, assignment: Assignment
) -> tuple[bytes, int] | None:
    """Return the encoded delta and the example count, or None if `train` declines."""
    arguments = decode_quantized(model_content), dict(assignment.training)
    returned: object
    if inspect.iscoroutinefunction(train):
        returned = train(*arguments)
    else:
        returned = await asyncio.to_thread(train, *arguments)
    result = await returned if inspect.isawaitable(returned) else returned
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
    if result.example_count == 0:
        return None
    # The base is decoded again because `train` may have modified its argument.
    delta = _compute_delta(result, decode_quantized(model_content))
    return encode_delta(delta, assignment), int(result.example_count)


def encode_delta(delta: Tensors, assignment: Assignment, seed: int | None = None) -> bytes:
    """Return an upload's body. Devices that shared a `seed` would add up their rounding errors."""
    generator = np.random.default_rng(seed)
    return encode_quantized(delta, assignment.upload_encoding, assignment.exact_tensors, generator)


def _compute_delta(result: TrainingResult, base: Tensors) -> Tensors:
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
        delta[name] = np.asarray(tensor if result.is_delta else tensor - base_tensor, np.float32)
    return delta
