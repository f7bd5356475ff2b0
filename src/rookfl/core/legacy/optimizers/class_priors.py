"""The first step of a random model's output bias in format 6 (journal/random-start.md).

While a model guesses uniformly among n classes, the delta of its softmax bias is proportional to
each class's frequency minus 1 / n. So one round measures the best bias, which is the logarithm of
the frequencies. Normalized steps would need many rounds, and the layers would learn it instead.
"""

import math

import numpy as np

from rookfl.core.optimizers.whitening import Matrix

# The deltas of a softmax bias sum to 0. This is a fraction of the sum of their magnitudes.
_MAX_SUM_FRACTION = 0.05
# In a vocabulary, the class at this quantile is so rare that its delta is that of frequency 0.
_RARE_QUANTILE = 0.25
# In multiples of 1 / n. Normalized steps soon learn less uneven frequencies.
_MIN_PEAK_FREQUENCY = 64
# These two are added to each frequency: a multiple of 1 / n, and a part of one update's examples.
_FREQUENCY_OFFSET = 0.05
_UPDATE_OFFSET = 1 / 32
_ROOT_COUNT = 10


def estimate_log_priors(delta: Matrix, update_count: float) -> Matrix | None:
    """Return the step of a tensor, or None if `delta` is not that of a vocabulary's bias."""
    if delta.shape[1] > 1:
        return None
    ordered = np.sort(delta.ravel())
    unit = -ordered[int(_RARE_QUANTILE * len(ordered))]
    is_centered = abs(math.fsum(ordered)) <= _MAX_SUM_FRACTION * math.fsum(np.abs(ordered))
    # Outliers of another vector have both signs, but no frequency is below 0.
    is_skewed = ordered[-1] >= _MIN_PEAK_FREQUENCY * unit and ordered[-1] > -2 * ordered[0]
    if not (is_centered and is_skewed and len(ordered) * unit >= ordered[-1] > 0):
        return None
    offset = _FREQUENCY_OFFSET + _UPDATE_OFFSET * len(ordered) / update_count
    logarithms = _compute_logarithms(np.maximum(0, 1 + delta / unit) + offset)
    # A class that the devices mask out has no delta, and keeps its bias.
    return np.where(delta == 0, 0, logarithms - math.fsum(logarithms.ravel()) / len(ordered))


def _compute_logarithms(values: Matrix) -> Matrix:
    """The last bit of `np.log` depends on the processor, and that of a square root does not."""
    for _ in range(_ROOT_COUNT):
        values = np.sqrt(values)
    return math.ldexp(1.0, _ROOT_COUNT) * (values - 1)
