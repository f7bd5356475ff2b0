"""The share of a round's total weight that each stratum should have (journal/target-mix.md)."""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping
from typing import TypeVar

from rookfl.core.config import JobConfig
from rookfl.core.devices.locales import UNDETERMINED_LOCALE, get_language, list_language_ranges
from rookfl.core.devices.selection import (
    BUILT_IN_ATTRIBUTES,
    MAX_STRATUM_COUNT,
    OTHER_LOCALE,
    convert_to_ascii_name,
    format_stratum_value,
    get_locale,
    split_stratum,
)
from rookfl.core.records.manifest import StratumHistory

Key = TypeVar("Key", bound=Hashable)
Histories = Mapping[str, StratumHistory]
KeyFinder = Callable[[str], str | None]

# A daily swing moves a stratum's share of the invitations by less than this factor from its mean.
_MAX_SHARE_RATIO = 4.0
_NOISE_STANDARD_DEVIATIONS = 3.0
# New strata with this share and this number of the invitations restart the long-run counts.
_MIN_NEW_SHARE = 0.05
_MIN_NEW_COUNT = 5
RAKING_ITERATION_COUNT = 20
SHARE_DECAY = 0.999
# Shares that total 1 within this have no remainder.
_SHARE_TOLERANCE = 1e-6


def sum_by_key(values: Mapping[str, float], get_key: Callable[[str], Key]) -> dict[Key, float]:
    groups = defaultdict(list)
    for name, value in values.items():
        groups[get_key(name)].append(value)
    return {key: math.fsum(group) for key, group in groups.items()}


def has_population_changed(histories: Histories, invited_counts: Mapping[str, int]) -> bool:
    """Return whether the long-run counts in `histories` no longer describe the population."""
    expected_counts = _compute_expected_counts(histories, invited_counts)
    new_count = sum(
        count for name, count in invited_counts.items() if _is_new(count, expected_counts[name])
    )
    return new_count >= max(_MIN_NEW_COUNT, _MIN_NEW_SHARE * sum(invited_counts.values()))


def compute_target_counts(
    config: JobConfig, histories: Histories, invited_counts: Mapping[str, int]
) -> dict[str, float]:
    """Return each stratum's invitations without the daily swing, times its locale's boost."""
    counts: dict[str, float] = dict(invited_counts)
    if not has_population_changed(histories, invited_counts):
        for name, expected in _compute_expected_counts(histories, invited_counts).items():
            if not _is_new(counts[name], expected):
                counts[name] = min(expected, _MAX_SHARE_RATIO * counts[name])
    # A private round caps the weights, so a boost would only raise the relative noise.
    if config.privacy or "locale" in config.population_shares:
        return counts
    boosts = _compute_locale_boosts(sum_by_key(counts, get_locale), config.max_locale_boost)
    return {name: count * boosts.get(get_locale(name), 1.0) for name, count in counts.items()}


def advance_long_run_counts(
    histories: Histories, invited_counts: Mapping[str, int]
) -> dict[str, StratumHistory]:
    """Return `histories` after a published round."""
    decay = 0.0 if has_population_changed(histories, invited_counts) else SHARE_DECAY
    counts = {name: decay * history.long_run_invited for name, history in histories.items()}
    for name, count in invited_counts.items():
        counts[name] = counts.get(name, 0.0) + count
    # Devices declare their locale, so the number of names is otherwise unbounded.
    names = sorted(counts, key=lambda name: (-counts[name], name))[:MAX_STRATUM_COUNT]
    return {name: StratumHistory(long_run_invited=counts[name]) for name in sorted(names)}


def create_key_finder(shares: Mapping[str, float], index: int) -> KeyFinder:
    """Return a function from a stratum to the most specific key of `shares` that covers it."""
    keys = {format_stratum_value(key) if index else key: key for key in shares}

    def find_key(stratum: str) -> str | None:
        value = split_stratum(stratum)[index]
        if index:
            # A key of an earlier format has "_" in place of each character outside ASCII.
            names = [value, convert_to_ascii_name(value)]
        else:
            language = get_language(value)
            scripts = list_language_ranges(value) - {value, language}
            names = [*({value} - {language}), *scripts, language]
        return next((keys[name] for name in names if name in keys), None)

    return find_key


def apply_known_shares(
    config: JobConfig,
    counts: Mapping[str, float],
    create_finder: Callable[[Mapping[str, float], int], KeyFinder] = create_key_finder,
) -> dict[str, float]:
    """Rescale `counts` until every attribute has its known shares among the strata that have it.

    A stratum keeps its share if pooling has removed the attribute, or if it declares no value and
    the shares leave no remainder.
    """
    attributes = (*BUILT_IN_ATTRIBUTES, *config.stratum_attributes)
    margins = []
    for attribute, shares in sorted(config.population_shares.items()):
        index, remainder = attributes.index(attribute), 1 - math.fsum(shares.values())
        unknown_values = [[], [OTHER_LOCALE]]
        if remainder < _SHARE_TOLERANCE:
            unknown_values += [[""], [UNDETERMINED_LOCALE]] if index == 0 else [[""]]
        find_key = create_finder(shares, index)
        keys = {
            name: find_key(name)
            for name in counts
            if split_stratum(name)[index : index + 1] not in unknown_values
        }
        margins.append((keys, {None: max(0.0, remainder)} | shares))
    result = dict(counts)
    for keys, targets in margins * RAKING_ITERATION_COUNT:
        totals = sum_by_key({name: result[name] for name in keys}, keys.__getitem__)
        # A cohort may lack some or all of the values that have a share.
        if present_share := math.fsum(targets[key] for key, total in totals.items() if total):
            scale = math.fsum(totals.values()) / present_share
            for name, key in keys.items():
                result[name] = result[name] and result[name] / totals[key] * targets[key] * scale
    return result


def _compute_expected_counts(
    histories: Histories, invited_counts: Mapping[str, int]
) -> dict[str, float]:
    """Divide this round's invitations among its strata by their long-run counts."""
    counts = {n: histories.get(n, StratumHistory()).long_run_invited for n in invited_counts}
    scale = sum(invited_counts.values()) / max(1.0, math.fsum(counts.values()))
    return {name: scale * count for name, count in counts.items()}


def _is_new(count: float, expected_count: float) -> bool:
    noise = _NOISE_STANDARD_DEVIATIONS * math.sqrt(expected_count)
    return count > _MAX_SHARE_RATIO * expected_count + noise


def _compute_locale_boosts(counts: Mapping[str, float], max_boost: float) -> dict[str, float]:
    """Raise each language toward the largest, and each locale toward its language's largest.

    The second step keeps the language's total, so the number of its locales does not change it.
    """
    languages: dict[str, dict[str, float]] = defaultdict(dict)
    for locale, count in counts.items():
        if (language := get_language(locale)) not in (UNDETERMINED_LOCALE, OTHER_LOCALE):
            languages[language][locale] = count
    largest_total = max((math.fsum(locales.values()) for locales in languages.values()), default=0)
    boosts = {}
    for locales in languages.values():
        total, largest = math.fsum(locales.values()), max(locales.values())
        language_boost = min(max_boost, largest_total / total)
        raised = {name: min(largest, n * max_boost / language_boost) for name, n in locales.items()}
        scale = language_boost * total / math.fsum(raised.values())
        boosts.update({name: scale * raised[name] / count for name, count in locales.items()})
    return boosts
