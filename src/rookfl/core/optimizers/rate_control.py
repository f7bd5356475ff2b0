"""The step sizes of the default optimizer. journal/step-size-control.md has the measurements.

The slope of a direction is its inner product with a round's mean delta, which is proportional to
the decrease of the loss along it. The agreement of a step is the slope after it over the slope
before it: near 1 if it was far too short, 0 at the minimum or for pure noise, and -1 if it
overshot so far that it gained nothing.
"""

import math
from typing import NamedTuple

from rookfl.core.optimizer_interface import StepInput
from rookfl.core.settings.optimizer import AdaptiveConfig

# Keeps 0 / 0 at 0. Every other divisor is many orders of magnitude larger.
TINY = 1e-100

_SAFE_LOSS_FRACTION = 0.025
_MAX_SAFE_RATE = 0.015
_MAX_SAFE_FRACTION = 0.15
# Below this reported accuracy a model has nothing to lose, and its rate may rise at once.
_UNTRAINED_ACCURACY = 0.02
_UNTRAINED_RATE = 0.1

_OVERSHOOT = 0.7
_MAX_INCREASE_FACTOR = 16.0
_MAX_ABSOLUTE_INCREASE = 0.04
_MAX_RELATIVE_INCREASE = 0.7
_DECREASE = 0.5
_MAX_DECREASE_FACTOR = 3.0
_TOLERANCE_PER_RATE = 3.0
# These count less as the update count grows: few updates need more evidence to raise the rate.
_NOISE_MARGIN = 0.17
_NOISE_DECREASE = 6.0
_NOISE_INTOLERANCE = 50.0
_NOISY_UPDATE_COUNT = 250.0

# The first round has no history for its dropout correction, so its loss is not comparable.
_REFERENCE_ROUND_COUNT = 2
_REFERENCE_LOSS_WEIGHT = 0.1
_MIN_LOSS_GAIN = 0.03
_AGREEMENT_CREDIT = 0.4
_MAX_CREDITED_AGREEMENT = 0.15

_MAX_STEP_NORM_RATIO = 1000.0

_MIN_AGE_INCREMENT = 0.3
_AGE_PER_OVERSHOOT = 3.0
# The schedule stops decaying here, so that an old job still learns new words.
_MAX_PROGRESS = 9.0

_GAIN_THRESHOLD = 0.2
_GAIN_INCREASE = 0.25
_GAIN_EQUALIZATION = 0.1
_MIN_GAIN = 0.25
_MAX_GAIN = 1000.0


class RateState(NamedTuple):
    rate: float = 0.0
    # The position in the schedule, in rounds.
    age: float = 0.0
    # 1 if the schedule limited `rate`, and 0 if not.
    is_limited: float = 0.0
    # What devices reported in the first rounds.
    reference_loss: float = -math.inf
    reference_accuracy: float = 1.0


class Measurements(NamedTuple):
    agreement: float
    update_count: float
    update_norm: float
    # The slope of this round's whitened delta, and the norm of the step, at rate 1.
    slope: float
    step_norm: float


def advance_rate(
    config: AdaptiveConfig, state: RateState, inputs: StepInput, measured: Measurements
) -> RateState:
    """Return the state whose `rate` is that of this round's step."""
    loss, reference_loss = inputs.metrics.get("loss", -math.inf), state.reference_loss
    accuracy = state.reference_accuracy
    if inputs.step_number == 1:
        accuracy = inputs.metrics.get("accuracy", accuracy)
    is_untrained = accuracy < _UNTRAINED_ACCURACY
    agreement, count = measured.agreement, measured.update_count
    if 0 < loss < reference_loss * (1 - _MIN_LOSS_GAIN - 1 / math.sqrt(count)):
        # Part of what the model has gained may be risked, since only large steps leave a plateau.
        agreement = max(agreement, min(agreement + _AGREEMENT_CREDIT, _MAX_CREDITED_AGREEMENT))
    rate = _adapt_rate(state.rate, agreement, count, is_untrained)
    if inputs.step_number == 1 and is_untrained:
        rate = _UNTRAINED_RATE
    if inputs.step_number <= _REFERENCE_ROUND_COUNT or reference_loss == -math.inf:
        reference_loss = max(reference_loss, loss)
    elif loss > reference_loss and not is_untrained:
        # Local steps bias the deltas, which can then agree on a direction that does harm.
        rate = min(rate, state.rate / 2)
        # If the text has become harder, training must resume.
        reference_loss += _REFERENCE_LOSS_WEIGHT * (loss - reference_loss)

    scheduled_rate = _compute_scheduled_rate(config, state.age, count)
    safe_rate = min(_compute_safe_rate(measured), _MAX_SAFE_FRACTION * scheduled_rate)
    rate = min(max(rate, safe_rate), scheduled_rate)
    # If every device's update is negligible, so is the step.
    rate = min(rate, _MAX_STEP_NORM_RATIO * measured.update_norm / (measured.step_norm + TINY))
    # The schedule advances slowly while the rate is below it, and fast while steps overshoot.
    speed = 1 + _AGE_PER_OVERSHOOT * _clamp(-measured.agreement, 0, 1)
    age = state.age + max(_MIN_AGE_INCREMENT, speed * rate / (scheduled_rate + TINY))
    return RateState(rate, age, float(rate == scheduled_rate), reference_loss, accuracy)


def adapt_gain(gain: float, agreement: float, model_agreement: float, state: RateState) -> float:
    """Return the next factor of a tensor's step. It grows if the schedule holds the tensor back."""
    agreement = _clamp(agreement, -1, 1)
    change = _GAIN_EQUALIZATION * (agreement - _clamp(model_agreement, -1, 1))
    if state.is_limited if agreement > _GAIN_THRESHOLD else gain > 1:
        change += _GAIN_INCREASE * (agreement - _GAIN_THRESHOLD)
    # This approximates exp(change), whose last bit would depend on the C library.
    return _clamp(gain * (2 + change) / (2 - change), _MIN_GAIN, _MAX_GAIN)


def _adapt_rate(rate: float, agreement: float, count: float, is_untrained: bool) -> float:
    if (evidence := min(1.0, agreement - _NOISE_MARGIN / math.sqrt(count))) > 0:
        # On a parabola the minimum is 1 / (1 - agreement) steps from the start.
        factor = min(_MAX_INCREASE_FACTOR, (1 + _OVERSHOOT * evidence) / (1 - evidence + TINY))
        # The loss of a trained model can fall linearly up to a step that destroys it.
        max_increase = evidence * (_MAX_ABSOLUTE_INCREASE + _MAX_RELATIVE_INCREASE * rate)
        return rate * factor if is_untrained else min(rate * factor, rate + max_increase)
    # Training is fastest when the sharpest directions oscillate. Only a model that had much to
    # learn reaches a high rate, so the tolerance for that grows with the rate.
    tolerance = min(_TOLERANCE_PER_RATE * rate, 1.0) / (1 + _NOISE_INTOLERANCE / count)
    decrease = (_DECREASE + _NOISE_DECREASE / count) * -(agreement + tolerance)
    return rate / _clamp(1 + decrease, 1, _MAX_DECREASE_FACTOR)


def _compute_safe_rate(measured: Measurements) -> float:
    """Return the rate that needs no evidence.

    A device's own training lowers its loss by `update_norm ** 2` in the units of `slope`, and a
    step at this rate changes the loss by a small fraction of that.
    """
    loss_change = _SAFE_LOSS_FRACTION * measured.update_norm * measured.update_norm
    return min(loss_change / (measured.slope + TINY), _MAX_SAFE_RATE)


def _compute_scheduled_rate(config: AdaptiveConfig, age: float, update_count: float) -> float:
    """Decay linearly, then with the inverse square root, which needs no known last round."""
    progress = min(age / config.decay_rounds, _MAX_PROGRESS)
    fraction = max(1 - progress, config.tail_rate_fraction / math.sqrt(max(1.0, progress)))
    return config.learning_rate * fraction / math.sqrt(1 + _NOISY_UPDATE_COUNT / update_count)


def _clamp(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)
