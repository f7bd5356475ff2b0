"""The step sizes of the default optimizer. journal/step-size-control.md has the measurements.

The slope of a direction is its inner product with a round's mean delta, which is proportional to
the decrease of the loss along it. The agreement of a step is the slope after it over the slope
before it: near 1 if it was far too short, 0 at the minimum or for pure noise, and -1 if it
overshot so far that it gained nothing.
"""

import math

from rookfl.core.optimizer_config import AdaptiveConfig

_MAX_RATE_INCREASE = 16.0
_OVERSHOOT = 0.7
_RATE_DECREASE = 0.5
_MAX_RATE_DECREASE = 3.0
_TOLERANCE_PER_RATE = 3.0
_MAX_TOLERANCE = 0.8
_HALF_TOLERANCE_UPDATE_COUNT = 10
_SAFE_LOSS_FRACTION = 0.02
_MAX_SAFE_RATE_FRACTION = 0.1
_MAX_STEP_NORM_RATIO = 1000.0
_MIN_AGE_INCREMENT = 0.25
_AGE_INCREMENT = 0.6
_AGE_PER_OVERSHOOT = 1.2
_GAIN_THRESHOLD = 0.1
_GAIN_INCREASE = 0.3
_GAIN_EQUALIZATION = 0.05
_MIN_GAIN = 0.25
_MAX_GAIN = 1000.0


def adapt_rate(rate: float, agreement: float, update_count: float) -> float:
    """Return the rate that follows a step of `rate`, before any limit."""
    if agreement > 0:
        # On a parabola the minimum is 1 / (1 - agreement) steps from the start.
        distance = 1 + _OVERSHOOT * agreement
        return rate * distance / max(1 - agreement, distance / _MAX_RATE_INCREASE)
    # Training is fastest when the sharpest directions oscillate. Only a model that had much to
    # learn reaches a high rate, so the tolerance for that grows with the rate.
    tolerance = min(_TOLERANCE_PER_RATE * rate, _MAX_TOLERANCE)
    tolerance /= 1 + _HALF_TOLERANCE_UPDATE_COUNT / update_count
    return rate / _clamp(1 - _RATE_DECREASE * (agreement + tolerance), 1, _MAX_RATE_DECREASE)


def compute_safe_rate(config: AdaptiveConfig, update_norm: float, slope: float) -> float:
    """Return the rate that needs no evidence.

    A device's own training lowers its loss by `update_norm ** 2` in the units of `slope`, and a
    step at this rate changes the loss by a small fraction of that.
    """
    rate = _SAFE_LOSS_FRACTION * update_norm * update_norm / slope
    return min(rate, _MAX_SAFE_RATE_FRACTION * config.learning_rate)


def compute_scheduled_rate(config: AdaptiveConfig, age: float) -> float:
    """Decay linearly, then with the inverse square root, which needs no known last round."""
    progress = age / config.decay_rounds
    tail = config.tail_rate_fraction / math.sqrt(max(1.0, progress))
    return config.learning_rate * max(1 - progress, tail)


def compute_rate_limit(update_norm: float, direction_norm: float) -> float:
    """Keep the step negligible if every device's update is negligible."""
    return _MAX_STEP_NORM_RATIO * update_norm / direction_norm


def compute_age_increment(rate_fraction: float, agreement: float) -> float:
    """The schedule advances slowly while the rate is below it, and fast while steps overshoot."""
    increment = _AGE_INCREMENT + _AGE_PER_OVERSHOOT * _clamp(-agreement, 0, 1)
    return max(_MIN_AGE_INCREMENT, rate_fraction * increment)


def adapt_gain(gain: float, agreement: float, model_agreement: float, is_limited: bool) -> float:
    """Return a tensor's next factor. `is_limited` says that the schedule limited the last rate."""
    agreement = _clamp(agreement, -1, 1)
    change = _GAIN_EQUALIZATION * (agreement - _clamp(model_agreement, -1, 1))
    if is_limited if agreement > _GAIN_THRESHOLD else gain > 1:
        change += _GAIN_INCREASE * (agreement - _GAIN_THRESHOLD)
    # This approximates exp(change), whose last bit would depend on the C library.
    return _clamp(gain * (2 + change) / (2 - change), _MIN_GAIN, _MAX_GAIN)


def _clamp(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)
