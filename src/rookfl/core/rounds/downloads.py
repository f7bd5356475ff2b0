"""Which copy a device downloads, how coarse it is, and when (journal/difference-downloads.md).

A spacing is a grid's step, in multiples of the RMS of the training step that gave the version.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import UNSET, structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import VersionRecord

# Devices train one of three variants of a copy. Each uses every third code of a finer grid, so the
# mean of the variants is the model on that grid, and so is the mean gradient, to first order.
VARIANT_COUNT = 3
NO_VARIANT = -1


class Grid(NamedTuple):
    spacing: float
    # The copy approximates the model plus this multiple of its last step.
    extrapolation: float = 0.0
    variant: int = NO_VARIANT


# A preview is never trained. It is the base of a later difference, so it anticipates the next step.
NEAR_PREVIEW = Grid(2.5, extrapolation=0.6)
FAR_PREVIEW = Grid(8.0, extrapolation=0.6)

SPACINGS = (0.0, 0.5, 0.75, 1.0, 1.5, 2.0, 2.5, 3.0)
# A job needs this fraction more rounds, times the square of the spacing.
_ROUND_COST = 0.007
_SLOW_QUANTILE = 0.02
# The part of a round that no download or training fills.
_MIN_OTHER_SECONDS = 2.0
# The plain int8 grid has about this spacing early in training, and a larger one later.
_PLAIN_SPACING = 0.25
# The variance of the model's change that a preview does not anticipate, in squared steps.
_PREDICTION_VARIANCES = {NEAR_PREVIEW: 0.7, FAR_PREVIEW: 2.2}
# Scales, classes and Huffman coding, per value.
_OVERHEAD_BITS = 0.1
# The bits per value from a far preview to the near preview of the next version.
_CATCH_UP_BITS = 2.2
# A catch-up shortens the download at the opening by about this fraction of its own size.
_CATCH_UP_GAIN = 0.5
# A smaller gain, as a fraction of a round's time, is not worth the servers' bytes.
_MIN_GAIN_FRACTION = 0.06
# By `link_class`: its lowest upload speed in bytes per second, which a download rarely falls below.
MIN_CLASS_SPEEDS = 0, 250_000, 625_000, 1_500_000


def has_differences(config: JobConfig) -> bool:
    return config.download_differences and config.download_encoding == "int8"


def find_parent(records: Sequence[VersionRecord], record: VersionRecord) -> VersionRecord | None:
    """Return the version whose step to `record` sets its grids, if the consecutive `records` do."""
    index = record.version - 1 - records[0].version
    has_parent = record.copy_spacing is not UNSET and index >= 0 and not records[index].is_lost
    return records[index] if has_parent else None


def estimate_download_size(
    config: JobConfig, records: Sequence[VersionRecord], plain_size: int
) -> int:
    """Return the bytes that a slow device downloads once a round on the last version opens."""
    latest = records[-1]
    if has_differences(config) and latest.version == 0:
        # The first cohort has prefetched the copy that it trains.
        return 0
    if not (has_differences(config) and find_parent(records, latest)):
        return plain_size
    return min(plain_size, estimate_difference_size(latest.model_size, latest.copy_spacing or 0.0))


def add_copy_spacing(
    config: JobConfig,
    budget: RoundBudget,
    members: Sequence[Member],
    work_level: float,
    model_size: int,
) -> RoundBudget:
    if not has_differences(config):
        # `budget` may be that of an earlier round, which had other settings.
        return structs.replace(budget, copy_spacing=None)
    if config.privacy:
        return structs.replace(budget, copy_spacing=0.0)
    spacing = _choose_copy_spacing(budget, members, work_level, model_size)
    return structs.replace(budget, copy_spacing=spacing)


def set_copy_spacing(record: VersionRecord, budget: RoundBudget | None) -> VersionRecord:
    """`budget` is that of the round that publishes `record`."""
    if budget is None or budget.copy_spacing is None:
        return record
    return structs.replace(record, copy_spacing=budget.copy_spacing)


def _choose_copy_spacing(
    budget: RoundBudget, members: Sequence[Member], work_level: float, model_size: int
) -> float:
    """Minimize the number of rounds times a slow device's time. 0 selects the plain copy.

    The result shrinks to 0 as `work_level` grows to 1, so that the last versions lose nothing.
    """
    speeds = sorted(member.report.download_bytes_per_second for member in members if member.report)
    round_seconds = budget.seconds or budget.unplanned_close_seconds
    if not (speeds and round_seconds):
        return budget.copy_spacing or 0.0
    speed = speeds[int(_SLOW_QUANTILE * len(speeds))]
    other_seconds = max(0.0, round_seconds - budget.download_size / speed) + _MIN_OTHER_SECONDS

    def estimate_cost(spacing: float) -> float:
        seconds = other_seconds + estimate_difference_size(model_size, spacing) / speed
        # A plain copy also keeps the devices' metrics exact, so a negligible gain is declined.
        return seconds * (1 + _ROUND_COST * max(spacing**2, spacing))

    limit = SPACINGS[-1] * (1 - work_level)
    return min((spacing for spacing in SPACINGS if spacing <= limit), key=estimate_cost)


def estimate_difference_size(model_size: int, spacing: float, preview: Grid = NEAR_PREVIEW) -> int:
    """Return the bytes from `preview` to the copy that it was made for."""
    variance = _PREDICTION_VARIANCES[preview] + preview.spacing**2 / 12
    code_variance = variance / max(spacing, _PLAIN_SPACING) ** 2 + 1 / 12
    entropy = math.log2(2 * math.pi * math.e * code_variance) / 2
    return _convert_bits(model_size, entropy + _OVERHEAD_BITS)


def estimate_catch_up_size(model_size: int) -> int:
    """Return the part of a catch-up that must precede the opening for the catch-up to gain time."""
    return _convert_bits(model_size, (1 - _CATCH_UP_GAIN) * _CATCH_UP_BITS)


def estimate_refinement_size(model_size: int) -> int:
    """Return the bytes by which a version's near preview exceeds its far one."""
    return _convert_bits(model_size, math.log2(FAR_PREVIEW.spacing / NEAR_PREVIEW.spacing))


def is_catch_up_useful(
    model_size: int, bytes_per_second: float, round_seconds: float, remaining_seconds: float
) -> bool:
    """Return whether a device of the next round should replace an older preview by the near one."""
    gain_seconds = _convert_bits(model_size, _CATCH_UP_GAIN * _CATCH_UP_BITS) / bytes_per_second
    is_in_time = estimate_catch_up_size(model_size) / bytes_per_second <= remaining_seconds
    return is_in_time and gain_seconds >= _MIN_GAIN_FRACTION * round_seconds


def _convert_bits(model_size: int, bits_per_value: float) -> int:
    """`model_size` is that of the float32 model, in bytes."""
    return math.ceil(model_size * bits_per_value / 32)
