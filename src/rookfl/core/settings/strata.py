"""The settings that name a job's strata and give their known shares."""

import math
import re
from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta

from rookfl.core.devices.locales import DECLARED_LOCALE_PATTERN, normalize_language_range
from rookfl.core.devices.selection import (
    BUILT_IN_ATTRIBUTES,
    LINK_CLASS_COUNT,
    STRATUM_VALUE_PATTERN,
    AttributeName,
)

StratumAttributes = Annotated[tuple[AttributeName, ...], Meta(max_length=3)]
# By attribute, then by value.
PopulationShares = dict[str, Annotated[dict[str, float], Meta(max_length=128)]]

# Allows for shares that were rounded to whole percents.
_MAX_SHARE_TOTAL = 1.025
_VALUE_PATTERNS = {
    "locale": DECLARED_LOCALE_PATTERN,
    "link_class": rf"\A[0-{LINK_CLASS_COUNT - 1}]\Z",
}


def resolve_population_shares(
    stratum_attributes: Sequence[str], population_shares: PopulationShares
) -> PopulationShares:
    """Return `population_shares` with normalized locales. Raises `ValueError`."""
    attributes = (*BUILT_IN_ATTRIBUTES, *stratum_attributes)
    if len(set(attributes)) < len(attributes):
        raise ValueError(
            f"stratum_attributes is {list(stratum_attributes)}; expected distinct names other "
            f"than {' and '.join(BUILT_IN_ATTRIBUTES)}, which every stratum has"
        )
    for attribute in population_shares:
        if attribute not in attributes:
            raise ValueError(
                f"population_shares has the attribute {attribute!r}; expected one of "
                f"{', '.join(attributes)}, or add it to stratum_attributes"
            )
    return {
        attribute: _resolve_shares(attribute, shares)
        for attribute, shares in population_shares.items()
        if shares
    }


def _resolve_shares(attribute: str, shares: dict[str, float]) -> dict[str, float]:
    setting = f"population_shares.{attribute}"
    pattern = _VALUE_PATTERNS.get(attribute, STRATUM_VALUE_PATTERN)
    resolved = {}
    for value, share in shares.items():
        if not re.match(pattern, value):
            raise ValueError(f"{setting} has the key {value!r}; expected a match of {pattern}")
        if not 1e-6 <= share <= 1:
            raise ValueError(f"{setting}.{value} is {share}; expected a fraction from 1e-6 to 1")
        name = normalize_language_range(value) if attribute == "locale" else value
        if name in resolved:
            raise ValueError(f"{setting} has two spellings of {name!r}; keep one")
        resolved[name] = share
    if (total := math.fsum(shares.values())) > _MAX_SHARE_TOTAL:
        raise ValueError(f"the shares in {setting} total {total:g}; expected at most 1")
    return resolved
