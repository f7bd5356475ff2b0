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
    # Only this lifts a value's step bound for good.
    has_grown: Flags
    # Whether a value has shrunk by over `max_growth_rms` while others shared a different penalty.
    has_deviated: Flags

    def encode_state(self) -> NDArray[np.float32]:
        """Return `max_growth_rms`, and then 16 flags per element."""
        flags = np.ravel([self.has_grown, self.has_deviated])
        words = np.packbits(np.pad(flags, (0, -flags.size % 16)))
        return np.hstack([self.max_growth_rms, words.view("<u2")], dtype="f4")


def decode_evidence(state: NDArray[np.float32], shape: tuple[int, ...]) -> Evidence:
    """`state` is empty before the first step."""
    flags = np.unpackbits(state[1:].astype("<u2").view(np.uint8), count=2 * math.prod(shape))
    flags = flags if state.size else np.zeros((2, *shape), np.uint8)
    return Evidence(float(state[:1].max(initial=0)), *flags.view(bool).reshape(2, *shape))


def advance_evidence(
    previous: Evidence, delta: Array, parameters: Array, penalty: Array, grid_error: float
) -> tuple[Evidence, Flags, Array]:
    """Return the next evidence, the values that data changes, and the unamplified part of `delta`.

    Data changes a value that has grown, or whose delta now exceeds `max_growth_rms` and shares no
    penalty. The unamplified part is `penalty`, and the delta of each value without evidence that
    shares a penalty with others or is within the noise. The growing values measure the noise.
    Their deltas fall as they converge, which releases a small but steady gradient.
    """
    is_growing, sizes = delta * parameters > 0, np.abs(delta)
    growth = sizes[is_growing]
    rms = math.sqrt(compute_squared_norm(growth) / max(1, growth.size))
    max_rms = max(previous.max_growth_rms, float(np.float32(rms)))
    is_fitted = np.asarray(~previous.has_grown & (delta != 0))
    if not is_fitted.any():
        return previous._replace(max_growth_rms=max_rms), previous.has_grown, penalty
    # About as many growing values show the fit which shrinkage is only the other half of a
    # gradient. More of them would hide a penalty that few values share.
    stride = max(1, growth.size // np.count_nonzero(is_fitted))
    is_fitted.flat[np.flatnonzero(is_growing & previous.has_grown)[::stride]] = True
    arguments = delta[is_fitted], parameters[is_fitted], grid_error, _MIN_SHARING_COUNT
    shared = np.zeros(delta.shape)
    shared[is_fitted] = fit_common_penalty(*arguments)
    has_grown = previous.has_grown | (shared == 0) & is_growing
    is_large = (shared == 0) & (sizes > (max_rms or math.inf))
    has_deviated = previous.has_deviated | is_large & shared.any()
    is_used = np.asarray(has_grown | is_large)
    noise = _DEVIATION_PER_MEDIAN * np.median(growth) if growth.size else 0
    # What a slice's fit leaves may be the gradient of a rare row, so only a better fit replaces it.
    is_better = (shared != 0) & (np.abs(delta - shared) < np.abs(delta - penalty))
    refitted = np.where(is_better, shared, penalty)
    is_penalty = ~(is_used | has_deviated) & ((shared != 0) | (sizes < noise))
    penalty = np.where(is_penalty, np.where(penalty == 0, delta, refitted), penalty)
    return Evidence(max_rms, np.asarray(has_grown), has_deviated), is_used, penalty
