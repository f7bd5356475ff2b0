"""A device's scores as words, whose sum gives a group's estimates (journal/masked-evaluations.md).

For the values a and b of a metric, as fractions of its range, the words hold d = a - b and
m = a + b - 1. Since |d| + |m| <= 1, the two need no more noise than one.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Literal

import msgspec
import numpy as np
from msgspec import Meta

from rookfl.core.config import PositiveInt, TrainingSettings
from rookfl.core.masking.descriptor import CHECKSUM_LENGTH, Descriptor, MaskingError
from rookfl.core.secure.encoding import EncodedUpdate
from rookfl.core.secure.plans import TaskPlan
from rookfl.system.serialization.hashing import hash_parts

SCORE_BIT_COUNT = 32
# A metric's first words are 1, d, m, d², m² and dm, times these factors and the device's weight.
MOMENT_FACTORS = (0.25, 1.0, 1.0, 0.5, 0.5, 0.5)
# Without two valid values, a device has a 1 in one of the others instead.
CANDIDATE_FAILED, BASELINE_FAILED, BOTH_INVALID, ABSENT = range(6, 10)
# With `ScorePlan.ratio_offsets`, a valid device also has 1 in each of these that applies to a.
HIGHER, LOWER, MUCH_HIGHER, MUCH_LOWER = range(10, 14)
METRIC_LENGTH = 14
# That of one metric's values, which it has at d = 1.
_MAX_SQUARED_NORM = 0.25**2 + 1 + 0.5**2
_COMPARISON_SQUARED_NORM = 2


class ScorePlan(TaskPlan, frozen=True, kw_only=True, forbid_unknown_fields=True):
    task: Literal["scores"]
    # The word for 1.
    unit: Annotated[int, Meta(ge=1, lt=2**31)]
    max_weight: PositiveInt
    # The words have the metrics in the order of their names.
    metric_ranges: dict[str, tuple[float, float]]
    training: TrainingSettings
    # For the regression guard. A fraction is much higher than another if, with the metric's
    # offset added to both, it is over `min_ratio` times as high. A negative sum counts as 0.
    ratio_offsets: dict[str, float]
    min_ratio: float


def hash_scored_model(model_digest: str) -> str:
    """Key holders count a device's evaluation of a model apart from its training of it."""
    return hash_parts("scored-model", model_digest).hex()


def count_score_words(metric_count: int) -> int:
    return CHECKSUM_LENGTH * math.ceil(metric_count * METRIC_LENGTH / CHECKSUM_LENGTH)


def compute_max_score_norm(metric_count: int, offset_count: int, unit: float) -> float:
    """Rounding changes each word by less than 1."""
    square = metric_count * _MAX_SQUARED_NORM + offset_count * _COMPARISON_SQUARED_NORM
    return unit * math.sqrt(square) + metric_count * len(MOMENT_FACTORS)


def decode_score_plan(descriptor: Descriptor) -> ScorePlan:
    """Raises `MaskingError` unless `descriptor` is that of an evaluation."""
    try:
        plan = msgspec.json.decode(descriptor.plan, type=ScorePlan)
    except msgspec.DecodeError as error:
        raise MaskingError(f"the descriptor's plan is invalid: {error}") from error
    sizes = descriptor.value_count, descriptor.bits, descriptor.tail_count
    if sizes != (expected := (count_score_words(len(plan.metric_ranges)), SCORE_BIT_COUNT, 0)):
        raise MaskingError(
            f"the descriptor's value_count, bits and tail_count are {sizes}; "
            f"its plan implies {expected}"
        )
    # The key holders' noise is calibrated to it.
    counts = len(plan.metric_ranges), len(plan.ratio_offsets)
    if plan.max_norm < compute_max_score_norm(*counts, plan.unit):
        raise MaskingError(f"max_norm is {plan.max_norm:g}, which the plan's words can exceed")
    return plan


def encode_score_words(
    descriptor: Descriptor,
    weight: int,
    scores: Sequence[Mapping[str, float | None]],
    generator: np.random.Generator,
) -> EncodedUpdate:
    """`scores` has the candidate's metrics, then the baseline's if any. Raises `MaskingError`."""
    plan = decode_score_plan(descriptor)
    if weight > plan.max_weight:
        raise MaskingError(f"correction is {weight}; max_weight is {plan.max_weight}")
    values = np.zeros(descriptor.value_count)
    for index, (name, (minimum, maximum)) in enumerate(sorted(plan.metric_ranges.items())):
        row, pair = values[index * METRIC_LENGTH :], (scores[0], scores[-1])
        a, b = (_convert_to_fraction(metrics.get(name), minimum, maximum) for metrics in pair)
        if a is not None and b is not None:
            d, m = a - b, a + b - 1
            moments = np.multiply(MOMENT_FACTORS, (1, d, m, d * d, m * m, d * m))
            row[: len(moments)] = moments * weight / plan.max_weight
            if d and (offset := plan.ratio_offsets.get(name)) is not None:
                is_much = max(a, b) + offset > plan.min_ratio * max(0.0, min(a, b) + offset)
                row[[HIGHER, MUCH_HIGHER] if d > 0 else [LOWER, MUCH_LOWER]] = 1, is_much
        elif a is None and b is None:
            row[BOTH_INVALID if any(name in metrics for metrics in pair) else ABSENT] = 1
        else:
            row[CANDIDATE_FAILED if a is None else BASELINE_FAILED] = 1
    values *= plan.unit
    words = np.floor(values)
    words += generator.random(values.size) < values - words
    return EncodedUpdate(weight, words.astype(np.int32), np.zeros(0, np.int64))


def _convert_to_fraction(value: float | None, minimum: float, maximum: float) -> float | None:
    if value is None or not (minimum <= value <= maximum and 0 < maximum - minimum < math.inf):
        return None
    return (value - minimum) / (maximum - minimum)
