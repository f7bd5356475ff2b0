"""An attempt's counts by stratum, and their totals by locale, link class or another attribute."""

from collections import defaultdict
from dataclasses import dataclass

from rookfl.core.devices.selection import split_stratum
from rookfl.core.weighting.round_statistics import RoundStatistics
from rookfl.node.monitoring.activity import Attempt


@dataclass(frozen=True)
class StratumRow:
    name: str
    invited_count: int
    update_count: int
    completion_rate: float
    invited_share: float
    surviving_share: float
    weighted_share: float


def get_group_name(stratum: str, attribute_index: int | None) -> str:
    """Return the stratum's value of one attribute, or its whole name if the index is None."""
    if attribute_index is None:
        return stratum
    values = split_stratum(stratum)
    return (values[attribute_index] if attribute_index < len(values) else "") or "undeclared"


def list_strata(
    attempt: Attempt, statistics: RoundStatistics | None, attribute_index: int | None = None
) -> list[StratumRow]:
    """Return the rows, most invited first. Only a manifest's weights include example counts."""
    counts: dict[str, tuple[int, int, float]] = {}
    if statistics:
        for name, stratum in statistics.strata.items():
            count = round(stratum.completion_rate * stratum.invited_count)
            counts[name] = stratum.invited_count, count, stratum.weight_share
    else:
        for name, planned in attempt.strata.items():
            count = attempt.stratum_update_counts.get(name, 0)
            counts[name] = planned.invited_count, count, count * planned.correction_weight
    totals = [sum(column) or 1 for column in zip(*counts.values(), strict=True)]
    groups = defaultdict(list)
    for name, values in counts.items():
        groups[get_group_name(name, attribute_index)].append(values)
    rows = []
    for name, members in groups.items():
        invited_count, update_count, _ = sums = [sum(c) for c in zip(*members, strict=True)]
        shares = (value / total for value, total in zip(sums, totals, strict=True))
        completion_rate = update_count / invited_count
        rows.append(StratumRow(name, invited_count, update_count, completion_rate, *shares))
    return sorted(rows, key=lambda row: (-row.invited_count, row.name))
