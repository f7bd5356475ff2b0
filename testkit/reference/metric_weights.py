"""The reference model's dropout correction of a round's metrics, from format 5 on.

An update represents its own device and the odds, at most 19, that a device of its cell is missing.
The odds are the round's overall odds times one factor per level of each feature. Ten passes of
iterative proportional fitting set a factor to the level's missing count over its expected one,
after adding 5 to both. Only the 767 largest levels keep their factors, pairs of levels last.
"""

import math
import statistics
from collections import Counter, defaultdict

from rookfl.core.records.manifest import GroupStatistics, RoundPlan
from testkit.reference.weights import compute_represented_count, select_used_statistics

_UNIT_FACTOR = 1024
_MIN_SECURE_FACTOR, MAX_SECURE_FACTOR = 256, 4096
_MAX_ODDS = 19
_PRIOR_MISSING_COUNT = 5
_PASS_COUNT = 10
_MAX_LEVEL_COUNT = 767
_OLD_CLIENT_CLASS, _UNREPORTED_CLASS = 0, 15

# A stratum and a device class.
Cell = tuple[str, int]


def compute_metric_factors(invited: Counter[Cell], completed: Counter[Cell]) -> dict[Cell, int]:
    """Return the number of invited devices, in 1,024ths, that an update of each cell represents."""
    missing = _count_missing_devices(invited | completed, completed)
    levels = {cell: _list_levels(*cell) for cell in completed | invited}
    if any(device_class >> 28 for _, device_class in levels):
        levels = {cell: [f"interruptions={cell[1] >> 28}", *row] for cell, row in levels.items()}
    overall_odds = sum(missing.values()) / completed.total()
    odds = dict.fromkeys(levels, overall_odds)
    factors, sizes = defaultdict(lambda: 1.0), {}
    for feature in list(zip(*levels.values(), strict=True)) * _PASS_COUNT:
        members = defaultdict(list)
        for cell, level in zip(levels, feature, strict=True):
            members[level].append(cell)
        for level, cells in members.items():
            observed = sum(missing[cell] for cell in cells)
            expected = sum(completed[c] * min(odds[c], _MAX_ODDS) for c in cells) / factors[level]
            factor = (observed + _PRIOR_MISSING_COUNT) / (expected + _PRIOR_MISSING_COUNT)
            for cell in cells:
                odds[cell] *= factor / factors[level]
            factors[level], sizes[level] = factor, observed + expected
    ranked = sorted(sizes, key=lambda level: (level.startswith("&"), -sizes[level], level))
    factors |= dict.fromkeys(ranked[_MAX_LEVEL_COUNT:], 1.0)
    odds = {cell: overall_odds * math.prod(map(factors.get, levels[cell])) for cell in completed}
    return {cell: round(_UNIT_FACTOR * (1 + min(odds[cell], _MAX_ODDS))) for cell in completed}


def compute_secure_factors(plan: RoundPlan, parent_groups: GroupStatistics) -> dict[Cell, float]:
    """Return `SecurePlan.metric_factors` before their rounding.

    A factor replaces a cell's correction weight by the number of devices that an update represents.
    If the factors span more than 16, their range is as near to the median device's as possible.
    """
    ratios, device_ratios, groups = {}, [], select_used_statistics(plan, parent_groups)
    for name, stratum in plan.strata.items():
        for device_class, item in stratum.classes.items():
            count = compute_represented_count(groups, name, device_class)
            ratios[name, device_class] = count / item.correction_weight
            device_ratios += [ratios[name, device_class]] * item.invited_count
    limit = max(4 * statistics.median(device_ratios), 16 * min(device_ratios))
    scale = MAX_SECURE_FACTOR / min(max(device_ratios), limit)
    return {
        cell: min(max(scale * ratio, _MIN_SECURE_FACTOR), MAX_SECURE_FACTOR)
        for cell, ratio in ratios.items()
    }


def _list_levels(stratum: str, device_class: int) -> list[str]:
    """Return one level per feature, in the order of the fit."""
    digits = (int(digit, 16) for digit in f"{device_class:04x}"[-4:])
    text, training, upload, download = map(
        "{}={}".format, ["text", "training", "upload", "download"], digits
    )
    locale, link_class, *values = stratum.split("/")
    locale, link_class = f"locale={locale}", f"link_class={link_class}"
    attributes = [f"attribute{index}={value}" for index, value in enumerate(values)]
    own = f"stratum={stratum}" + ("/old" if device_class == _OLD_CLIENT_CLASS else "")
    pairs = [(a, b) for a in [locale, *attributes] for b in [download, upload, training, text]]
    pairs += [(link_class, training), (link_class, text)]
    singles = [text, download, upload, training, locale, link_class, *attributes, own]
    return singles + [f"&={first}/{second}" for first, second in pairs]


def _count_missing_devices(invited: Counter[Cell], completed: Counter[Cell]) -> dict[Cell, float]:
    """Move the missing devices without a ready report to the measured cells of their stratum.

    As many stay as give the completed unreported devices the odds of the stratum. The others go
    where devices are missing, at most doubling those counts, and then where devices were invited.
    """
    missing = {cell: float(invited[cell] - completed[cell]) for cell in invited}
    measured = defaultdict(list)
    for stratum, device_class in invited:
        if device_class not in (_OLD_CLIENT_CLASS, _UNREPORTED_CLASS):
            measured[stratum].append((stratum, device_class))
    for stratum, cells in measured.items():
        if (unreported := (stratum, _UNREPORTED_CLASS)) not in invited:
            continue
        missing_count = sum(missing[cell] for cell in cells)
        completed_count = completed[unreported] + sum(completed[cell] for cell in cells)
        odds = (missing_count + missing[unreported]) / max(completed_count, 1)
        moved_count = max(0, missing[unreported] - odds * completed[unreported])
        matched_count = min(moved_count, missing_count)
        invited_count = sum(invited[cell] for cell in cells)
        missing[unreported] -= moved_count
        for cell in cells:
            missing[cell] *= 1 + matched_count / max(missing_count, 1)
            missing[cell] += (moved_count - matched_count) * invited[cell] / invited_count
    return missing
