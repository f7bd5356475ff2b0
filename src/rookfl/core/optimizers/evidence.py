"""Decides for each value whether data has changed it (journal/value-evidence.md).

Data moves a value in both directions, whereas a penalty on the devices only shrinks it.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rookfl.core.optimizers.penalties import Array, fit_common_penalty
from rookfl.core.optimizers.whitening import compute_squared_norm

Flags = NDArray[np.bool_]

# The standard deviation of normal noise, over its median magnitude.
_DEVIATION_PER_MEDIAN = 1.48
# A match by chance only delays a value for one round.
_MIN_SHARING_COUNT = 3


class Evidence(NamedTuple):
    """Of one tensor. The flags have its shape."""

    # The largest RMS that the deltas of its growing values have had.
    max_growth_rms: float
    # Whether a value has ever grown, or shrunk by over `max_growth_rms` and unlike a penalty.
    is_used: Flags

    def encode_state(self) -> NDArray[np.float32]:
        """Return `max_growth_rms`, and then 16 flags per element."""
        words = np.packbits(np.pad(self.is_used.ravel(), (0, -self.is_used.size % 16)))
        return np.hstack([self.max_growth_rms, words.view("<u2")], dtype="f4")


def decode_evidence(state: NDArray[np.float32], shape: tuple[int, ...]) -> Evidence:
    """`state` is empty before the first step."""
    flags = np.unpackbits(state[1:].astype("<u2").view(np.uint8), count=math.prod(shape))
    flags = flags if state.size else np.zeros(shape, np.uint8)
    return Evidence(float(state[:1].max(initial=0)), flags.view(bool).reshape(shape))


def advance_evidence(
    previous: Evidence, delta: Array, parameters: Array, penalty: Array, grid_error: float
) -> tuple[Evidence, Array]:
    """Return the next evidence, and the part of `delta` that must not be amplified.

    That is `penalty`, and the delta of each unused value that shares a penalty with others or is
    within the noise. The growing values measure the noise. Their deltas fall as they converge,
    which releases a small but steady gradient.
    """
    is_growing, sizes = delta * parameters > 0, np.abs(delta)
    growth = sizes[is_growing]
    rms = math.sqrt(compute_squared_norm(growth) / max(1, growth.size))
    max_rms = max(previous.max_growth_rms, float(np.float32(rms)))
    is_candidate = ~previous.is_used & (delta != 0)
    if not is_candidate.any():
        return Evidence(max_rms, previous.is_used), penalty
    # Growing values show the fit which shrinkage is only the other half of a gradient.
    is_fitted, shared = is_candidate | is_growing, np.zeros(delta.shape)
    arguments = delta[is_fitted], parameters[is_fitted], grid_error, _MIN_SHARING_COUNT
    shared[is_fitted] = fit_common_penalty(*arguments)
    is_used = previous.is_used | (shared == 0) & (is_growing | (sizes > (max_rms or math.inf)))
    noise = _DEVIATION_PER_MEDIAN * np.median(growth) if growth.size else 0
    # What a slice's fit leaves may be the gradient of a rare row, so only a better fit replaces it.
    is_better = (shared != 0) & (np.abs(delta - shared) < np.abs(delta - penalty))
    refitted = np.where(is_better, shared, penalty)
    is_penalty = ~is_used & ((shared != 0) | (sizes < noise))
    penalty = np.where(is_penalty, np.where(penalty == 0, delta, refitted), penalty)
    return Evidence(max_rms, np.asarray(is_used)), penalty
