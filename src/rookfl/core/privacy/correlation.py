"""The filter that makes later noise cancel earlier noise (DP-FTRL, with a BLT of one buffer).

The noise of round t is n_t = z_t - r_t / 2, with r_(t+1) = 7/8 * r_t + n_t and independent z.
Publishing x + n for the sums x reveals as much as publishing C x + z, where the lower triangular
Toeplitz matrix C has the coefficients 1, 1/2, 1/2 * 7/8, 1/2 * (7/8)**2, ...
"""

from typing import NamedTuple

from rookfl.tensors import IntVector

_OUTPUT_SHIFT = 1
_DECAY_SHIFT = 3
# The shifts round down. That moves each value of C x by less than this, in every round.
MAX_ROUNDING_ERROR = (1 << _DECAY_SHIFT - _OUTPUT_SHIFT) + 1
# The part of a round's independent noise that later rounds never cancel.
PERSISTENT_FRACTION = 1 / (1 + (1 << _DECAY_SHIFT - _OUTPUT_SHIFT))
PERSISTENT_VARIANCE = PERSISTENT_FRACTION * PERSISTENT_FRACTION
DECAY = 1 - 1 / (1 << _DECAY_SHIFT)
_OUTPUT_FACTOR = 1 / (1 << _OUTPUT_SHIFT)
# After this many rounds, the variance of the buffer is constant in float64.
_TRANSIENT_ROUND_COUNT = 24


class NoiseMoments(NamedTuple):
    """Per value, for z of variance 1. The history h is filtered like r, but from any round on."""

    # E[n_t * n_t], E[n_t * h_t] and E[r_(t+1) * h_(t+1)].
    variance: float
    history_covariance: float
    next_buffer_covariance: float


def correlate_noise(independent: IntVector, buffer: IntVector) -> tuple[IntVector, IntVector]:
    """Return this round's noise and the next buffer. The first buffer is 0."""
    noise = independent - (buffer >> _OUTPUT_SHIFT)
    return noise, buffer - (buffer >> _DECAY_SHIFT) + noise


def compute_noise_moments(round_number: int, buffer_covariance: float) -> NoiseMoments:
    """`buffer_covariance` is the previous round's `next_buffer_covariance`, or 0 if h is 0."""
    retention, buffer_variance = DECAY - _OUTPUT_FACTOR, 0.0
    for _ in range(min(round_number - 1, _TRANSIENT_ROUND_COUNT)):
        buffer_variance = retention * retention * buffer_variance + 1
    return NoiseMoments(
        1 + _OUTPUT_FACTOR * _OUTPUT_FACTOR * buffer_variance,
        -_OUTPUT_FACTOR * buffer_covariance,
        1 + retention * (DECAY * buffer_covariance - _OUTPUT_FACTOR * buffer_variance),
    )


def compute_squared_sensitivity(round_count: int, separation: int) -> float:
    """Return the largest squared norm of C x for one device with contributions of norm 1.

    The coefficients are positive and decreasing, so the worst case is the same contribution in
    the first round and then as often as `separation` allows.
    """
    total = buffer = 0.0
    for index in range(round_count):
        contribution = float(index % separation == 0)
        value = contribution + buffer / 2**_OUTPUT_SHIFT
        total += value * value
        buffer += contribution - buffer / 2**_DECAY_SHIFT
    return total
