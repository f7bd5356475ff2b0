"""What the charts show of one manifest. No I/O and no clock."""

from collections import Counter, defaultdict
from collections.abc import Mapping

import msgspec
from msgspec import UNSET, Struct, UnsetType

from rookfl.coordinator.dashboard.strata import get_group_name
from rookfl.core.records.evaluation import POOLED_STRATUM, Evaluation, MetricMean, MetricSummary
from rookfl.core.records.manifest import VersionRecord

_LOCALE_INDEX = 0
# Of a group's updates. If more are pooled, the mean of the others does not represent the group.
_MAX_POOLED_SHARE = 0.05


class _WeightedUpdate(Struct, frozen=True, gc=False):
    stratum: str
    weight: int


class _PartialManifest(Struct, frozen=True):
    updates: list[_WeightedUpdate]
    rollback_version: int | None = None
    evaluation: Evaluation = {}


class MetricPoint(Struct, frozen=True):
    mean: float
    # By locale: the mean and the device count.
    locales: dict[str, tuple[float, int]]
    is_uncorrected: bool | UnsetType = UNSET


class VersionSummary(Struct, frozen=True):
    version: int
    published_unix_time: float | None
    rollback_version: int | None
    # Measured on the model of `version - 1`.
    parent_metrics: dict[str, MetricPoint]


def summarize_version(record: VersionRecord, manifest_content: bytes) -> VersionSummary:
    manifest = msgspec.json.decode(manifest_content, type=_PartialManifest)
    weights = defaultdict(list)
    for entry in manifest.updates:
        weights[entry.stratum].append(entry.weight)
    totals = {stratum: (len(values), sum(values)) for stratum, values in weights.items()}
    metrics = {}
    for name, summary in manifest.evaluation.items():
        groups = compute_group_means(summary, totals, _LOCALE_INDEX)
        locales = {key: (float(f"{g.mean:.6g}"), g.device_count) for key, g in groups.items()}
        metrics[name] = MetricPoint(summary.mean, locales, summary.is_uncorrected)
    return VersionSummary(
        record.version, record.published_unix_time, manifest.rollback_version, metrics
    )


def compute_group_means(
    summary: MetricSummary, updates: Mapping[str, tuple[int, float]], attribute_index: int | None
) -> dict[str, MetricMean]:
    """`updates` has each stratum's update count and total update weight."""
    totals: defaultdict[str, float] = defaultdict(float)
    weights: defaultdict[str, float] = defaultdict(float)
    device_counts, pooled_counts = Counter[str](), Counter[str]()
    for stratum, (update_count, update_weight) in updates.items():
        name = get_group_name(stratum, attribute_index)
        if (item := summary.strata.get(stratum)) is None:
            pooled_counts[name] += update_count if POOLED_STRATUM in summary.strata else 0
            continue
        weight = item.device_count * update_weight / max(1, update_count)
        if weight := summary.weight_shares[stratum] if summary.weight_shares else weight:
            totals[name] += weight * item.mean
            weights[name] += weight
            device_counts[name] += item.device_count
    return {
        name: MetricMean(totals[name] / weights[name], count)
        for name, count in device_counts.items()
        if pooled_counts[name] <= _MAX_POOLED_SHARE * (count + pooled_counts[name])
    }
