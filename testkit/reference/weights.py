"""The reference model's check of a round's plan (docs/learning.md, "Dropout correction").

An update's weight is its capped example count times the `correction_weight` of
`plan.strata[stratum].classes[device_class]`. `GroupStatistics` holds a decayed observed and
expected total per level, such as `upload=3`. A level's factor is their ratio, after adding 5 to
both for `missing` and 50 otherwise. The level with an empty name has the overall odds.
From format 5 on, `missing` also has pairs of levels, such as `&=locale=de/upload=3`.
From format 6 on, it has the class of the interruption rate, the eighth hexadecimal digit.
A plan in which no device has that digit ignores the feature.
"""

import math

from msgspec import structs

from rookfl.core.records.manifest import GroupStatistics, Manifest, RoundPlan, UpdateEntry

_MAX_RELATIVE_WEIGHT = 12
_MAX_ODDS = 19
_PRIOR_MISSING_COUNT, _PRIOR_DEVICE_COUNT = 5, 50


def check_weights(manifest: Manifest, parent_groups: GroupStatistics) -> list[str]:
    """Check the limit, and the ratios of the weights within each stratum."""
    strata, errors = manifest.plan.strata, []
    if not manifest.config.correct_dropout or not all(item.classes for item in strata.values()):
        return errors
    listed = [compute_class_weight(manifest.plan, entry) for entry in manifest.updates]
    limit, mean = _MAX_RELATIVE_WEIGHT, sum(listed) / len(listed)
    if weight_quorum := manifest.plan.weight_quorum:
        # A round that reaches it also has the limit of a round with exactly `quorum` updates.
        limit *= 2
        if max(listed) * manifest.config.quorum > _MAX_RELATIVE_WEIGHT * weight_quorum:
            errors.append(f"a weight of {max(listed)} needs a higher weight_quorum")
    if max(listed) > limit * (mean + 1):
        errors.append(f"a weight of {max(listed)} exceeds {limit} times the mean")
    planned = [item.correction_weight for s in strata.values() for item in s.classes.values()]
    min_weight, max_weight = min(planned), max(planned)
    max_text_ratio = 4 if manifest.config.format_version == 4 else 8
    groups = select_used_statistics(manifest.plan, parent_groups)
    for name, stratum in strata.items():
        # One scale must give all weights, up to their rounding. The extreme ones may be limited.
        low, high = 0.0, math.inf
        for device_class, item in stratum.classes.items():
            relative = _compute_relative_weight(groups, name, device_class, max_text_ratio)
            if item.correction_weight > min_weight:
                low = max(low, (item.correction_weight - 2) / relative)
            if item.correction_weight < max_weight:
                high = min(high, (item.correction_weight + 2) / relative)
        if low > high:
            errors.append(f"the weights of {name} do not follow from the parent's statistics")
    return errors


def compute_class_weight(plan: RoundPlan, entry: UpdateEntry) -> int:
    """Return the correction weight of the entry's device class and direction class."""
    weight = plan.strata[entry.stratum].classes[entry.device_class].correction_weight
    if not plan.directions:
        return weight
    factor = plan.directions.factors[entry.stratum][entry.direction_class]
    return min(math.ceil(weight * factor / 256), plan.directions.max_correction_weight)


def select_used_statistics(plan: RoundPlan, groups: GroupStatistics) -> GroupStatistics:
    if any(key >> 28 for stratum in plan.strata.values() for key in stratum.classes):
        return groups
    missing = {key: item for key, item in groups.missing.items() if key != "interruptions=0"}
    return structs.replace(groups, missing=missing)


def compute_represented_count(groups: GroupStatistics, stratum: str, device_class: int) -> float:
    """Return the number of invited devices that an update of this cell represents."""
    singles = _list_levels(stratum, device_class)
    missing_count, completed_count = groups.missing.get("", (0, 1))
    pairs = [f"&={declared}/{measured}" for declared in singles[4:-1] for measured in singles[:4]]
    interruptions = [f"interruptions={device_class >> 28}"]
    odds = _multiply_factors(groups.missing, singles + pairs + interruptions, _PRIOR_MISSING_COUNT)
    return 1 + min(odds * missing_count / completed_count, _MAX_ODDS)


def _compute_relative_weight(
    groups: GroupStatistics, stratum: str, device_class: int, max_text_ratio: int
) -> float:
    _, *levels = _list_levels(stratum, device_class)
    text_ratio = _multiply_factors(groups.text, levels, _PRIOR_DEVICE_COUNT)
    step_ratio = _multiply_factors(groups.steps, levels, _PRIOR_DEVICE_COUNT)
    return (
        compute_represented_count(groups, stratum, device_class)
        * min(max(text_ratio**1.125, 0.25), max_text_ratio)
        / min(max(step_ratio, 0.25), 4)
    )


def _list_levels(stratum: str, device_class: int) -> list[str]:
    text, training, upload, download = (int(digit, 16) for digit in f"{device_class:04x}"[-4:])
    locale, link_class, *attributes = stratum.split("/")
    return [
        f"text={text}",
        f"download={download}",
        f"upload={upload}",
        f"training={training}",
        f"locale={locale}",
        f"link_class={link_class}",
        *(f"attribute{index}={value}" for index, value in enumerate(attributes)),
        f"stratum={stratum}" + ("" if device_class else "/old"),
    ]


def _multiply_factors(statistics, levels: list[str], prior: float) -> float:
    pairs = (statistics.get(level, (0, 0)) for level in levels)
    return math.prod((observed + prior) / (expected + prior) for observed, expected in pairs)
