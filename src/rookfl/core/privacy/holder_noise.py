"""The noise that one pair of key holders adds to a sum (journal/holder-noise.md).

Servers may control a holder of either pair, so each pair adds all the noise that is accounted for.
It depends only on the pair's secret and the `NoisePlan`. Both holders of a pair therefore release
the same bytes, and one that has missed rounds needs no state to continue the correlation.
"""

import hmac
import math

import numpy as np
from numpy.typing import NDArray

from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.privacy.correlation import correlate_noise
from rookfl.core.privacy.noise import sample_discrete_gaussian
from rookfl.system.serialization.hashing import hash_parts

# A sum's noise cancels that of this many earlier ones. The next would have a weight of 0.4%.
HISTORY_LENGTH = 5

# Noise is drawn in a unit in which a device has at most this norm, and then rounded to words.
_FINE_NORM = 2**38
# The filter's shifts move a value by under 32 per sum, so 2^31 values of 10,000 sums by under this.
_FILTER_ERROR_NORM = 2**28
_CHUNK_LENGTH = 2**18


def draw_noise(
    pair_secret: bytes, job_id: str, plan: NoisePlan, max_norm: float, count: int
) -> NDArray[np.int32]:
    """Return `count` words modulo 2^32, for a sum to which a device adds a norm of `max_norm`.

    For integers x, x + round(n / factor) equals round((factor * x + n) / factor), so the rounding
    only processes the result of a discrete Gaussian mechanism.
    """
    if not 1 <= max_norm <= _FINE_NORM - _FILTER_ERROR_NORM:
        raise MaskingError(f"a device's largest norm is {max_norm:g}; expected 1 to 2^37")
    series, factor = plan.series, int((_FINE_NORM - _FILTER_ERROR_NORM) // max_norm)
    deviation = math.ceil(series.noise_multiplier * _FINE_NORM)
    first_index = max(1, plan.index - HISTORY_LENGTH * series.is_correlated)
    stream_id = hash_parts("noise-stream", job_id, plan.budget.encode(), plan.series_name)
    words = np.empty(count, np.int32)
    for start in range(0, count, _CHUNK_LENGTH):
        chunk, buffer = words[start : start + _CHUNK_LENGTH], np.zeros(1, np.int64)
        for index in range(first_index, plan.index + 1):
            key = hmac.digest(pair_secret, hash_parts("noise", stream_id, index, start), "sha256")
            independent = sample_discrete_gaussian(key, deviation, chunk.size)
            noise, buffer = correlate_noise(independent, buffer)
        chunk[:] = (noise + factor // 2) // factor
    return words
