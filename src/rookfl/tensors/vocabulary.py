"""Extension of a model to a larger vocabulary."""

from collections.abc import Sequence

import numpy as np

from rookfl.tensors import (
    MAX_MODEL_BYTES,
    InvalidModelError,
    Tensors,
    is_float_tensor,
    matches_any_pattern,
)


def extend_vocabulary(
    model: Tensors, old_size: int, new_size: int, patterns: Sequence[str]
) -> Tensors:
    """Extend the axis of length `old_size` in each tensor that matches one of `patterns`.

    A new row is the mean of the old ones, so a new token's logit is the mean logit. By Jensen's
    inequality the new tokens then get at most 1 - old_size / new_size of any prediction.
    Integer and boolean tensors get zeros. Raises `InvalidModelError`.
    """
    candidates = [name for name, tensor in model.items() if old_size in tensor.shape]
    for pattern in patterns:
        if not any(matches_any_pattern(name, [pattern]) for name in candidates):
            lengths = sorted({length for tensor in model.values() for length in tensor.shape})
            raise InvalidModelError(
                f"no tensor that matches {pattern!r} has an axis of old_vocabulary_size "
                f"({old_size}); the model's longest axes are {lengths[-5:]}"
            )
    selected = {name: model[name] for name in candidates if matches_any_pattern(name, patterns)}
    row_bytes = sum(tensor.nbytes // old_size for tensor in selected.values())
    byte_count = sum(tensor.nbytes for tensor in model.values()) + row_bytes * (new_size - old_size)
    if byte_count > MAX_MODEL_BYTES:
        raise InvalidModelError(
            f"with new_vocabulary_size ({new_size}) the model has {byte_count} bytes; "
            f"the limit is {MAX_MODEL_BYTES}"
        )
    extended = dict(model)
    for name, tensor in selected.items():
        if tensor.shape.count(old_size) > 1:
            raise InvalidModelError(
                f"tensor {name!r} has shape {list(tensor.shape)}, so its vocabulary axis is "
                "ambiguous; list the tensors to extend in vocabulary_tensors"
            )
        axis = tensor.shape.index(old_size)
        mean = tensor.mean(axis, dtype=np.float64, keepdims=True).astype(tensor.dtype)
        row = mean if is_float_tensor(tensor) else np.zeros_like(mean)
        extended[name] = np.concatenate([tensor, row.repeat(new_size - old_size, axis)], axis)
    return extended
