"""What the charts show of one manifest. No I/O and no clock."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from statistics import fmean

import msgspec
from msgspec import Struct

from rookfl.coordinator.dashboard.strata import get_group_name
from rookfl.core.records.evaluation import Evaluation, MetricMean, MetricSummary
from rookfl.core.records.manifest import VersionRecord

_LOCALE_INDEX = 0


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
    mean_weights = {stratum: fmean(values) for stratum, values in weights.items()}
    metrics = {}
    for name, summary in manifest.evaluation.items():
        groups = compute_group_means(summary, mean_weights, _LOCALE_INDEX)
        locales = {key: (float(f"{g.mean:.6g}"), g.device_count) for key, g in groups.items()}
        metrics[name] = MetricPoint(summary.mean, locales)
    return VersionSummary(
        record.version, record.published_unix_time, manifest.rollback_version, metrics
    )


def compute_group_means(
    summary: MetricSummary, mean_weights: Mapping[str, float], attribute_index: int | None
) -> dict[str, MetricMean]:
    """`mean_weights` has each stratum's mean update weight. The pooled strata are in no group."""
    totals: defaultdict[str, float] = defaultdict(float)
    weights: defaultdict[str, float] = defaultdict(float)
    device_counts: Counter[str] = Counter()
    for stratum, item in summary.strata.items():
        if weight := item.device_count * mean_weights.get(stratum, 0):
            name = get_group_name(stratum, attribute_index)
            totals[name] += weight * item.mean
            weights[name] += weight
            device_counts[name] += item.device_count
    return {name: MetricMean(totals[name] / weights[name], device_counts[name]) for name in totals}
