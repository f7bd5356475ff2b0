"""The sums of an evaluation round, and the estimates that follow from them.

No device's values are kept. The sums are integers of unlimited size, so they do not depend on the
order of arrival, and a variance suffers no cancellation.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec import Struct, structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.quality import Estimate, GroupScores, MetricScores

# One device's metrics for the candidate, then for the baseline if there is one.
DeviceScores = Sequence[Mapping[str, float | None]]

# The Cornish-Fisher series of Student's 97.5% quantile, in powers of 1 / degrees of freedom.
_T_QUANTILE_COEFFICIENTS = (1.959964, 2.372271, 2.822499, 2.555850, 1.589534)
# Of all metrics together. A result is one etcd value of at most 128 KiB.
_MAX_GROUP_COUNT = 320
# The width of a metric's range in fixed point.
_UNIT = 2**52


class _Moments(Struct, frozen=True, array_like=True):
    """Sums over devices with the weight w and the fixed-point value x."""

    device_count: int
    sum_w: int
    sum_wx: int
    sum_ww: int
    sum_wwx: int
    sum_wwxx: int


# Those of the candidate. A comparison adds those of the baseline and of the difference.
_Group = list[_Moments]


class ScoreSums(Struct):
    # By metric, then by locale.
    groups: dict[str, dict[str, _Group]] = {}
    # By metric, then by the model's index.
    invalid_counts: dict[str, dict[int, int]] = {}

    def add_sums(self, other: "ScoreSums") -> None:
        for name, locales in other.groups.items():
            target = self.groups.setdefault(name, {})
            for locale, group in locales.items():
                target[locale] = _add_groups(filter(None, [group, target.get(locale)]))
        for name, counts in other.invalid_counts.items():
            self.invalid_counts[name] = dict(
                Counter(self.invalid_counts.get(name)) + Counter(counts)
            )


def encode_score_sums(sums: ScoreSums) -> bytes:
    """Return JSON, because the integers of MessagePack have only 64 bits."""
    return b"" if sums == ScoreSums() else msgspec.json.encode(sums)


def decode_score_sums(content: bytes) -> ScoreSums:
    return msgspec.json.decode(content or b"{}", type=ScoreSums)


def create_score_sums(
    config: JobConfig, stratum: str, weight: int, scores: DeviceScores
) -> ScoreSums:
    """Return one device's sums."""
    sums = ScoreSums()
    for name, (minimum, maximum) in config.metrics.items():
        values = {
            index: round((value - minimum) / (maximum - minimum) * _UNIT)
            for index, metrics in enumerate(scores)
            if (value := metrics.get(name)) is not None and minimum <= value <= maximum
        }
        if len(values) < len(scores):
            sums.invalid_counts[name] = dict.fromkeys(range(len(scores)) - values.keys(), 1)
            continue
        series = [values[0], values[1], values[0] - values[1]] if len(values) > 1 else [values[0]]
        group = [
            _Moments(1, weight, weight * x, weight**2, weight**2 * x, (weight * x) ** 2)
            for x in series
        ]
        sums.groups[name] = {get_locale(stratum): group}
    return sums


def summarize_scores(config: JobConfig, sums: ScoreSums) -> dict[str, MetricScores]:
    """Return the estimates of every group that has `min_metric_group_size` devices."""
    results, min_size = {}, config.min_metric_group_size
    for name, bounds in config.metrics.items():
        members = defaultdict(list)
        locales = sums.groups.get(name, {})
        ranking = sorted((-group[0].device_count, locale) for locale, group in locales.items())
        for rank, (negated_count, locale) in enumerate(ranking):
            is_listed = -negated_count >= min_size and rank < _MAX_GROUP_COUNT // len(
                config.metrics
            )
            members[locale if is_listed else POOLED_STRATUM].append(locales[locale])
        # A smaller pool stays out of the overall mean too, from which subtraction would reveal it.
        groups = {
            locale: group
            for locale in members
            if (group := _add_groups(members[locale]))[0].device_count >= min_size
        }
        invalid_counts = Counter(sums.invalid_counts.get(name))
        results[name] = MetricScores(
            _score_group(_add_groups(groups.values()), *bounds) if groups else None,
            {locale: _score_group(group, *bounds) for locale, group in groups.items()},
            candidate_invalid_count=invalid_counts[0],
            baseline_invalid_count=invalid_counts[1],
        )
    return results


def compute_t_quantile(degrees_of_freedom: float) -> float:
    return sum(c / degrees_of_freedom**power for power, c in enumerate(_T_QUANTILE_COEFFICIENTS))


def _add_groups(groups: Iterable[_Group]) -> _Group:
    return [
        _Moments(*map(sum, zip(*map(structs.astuple, series), strict=True)))
        for series in zip(*groups, strict=True)
    ]


def _score_group(group: _Group, minimum: float, maximum: float) -> GroupScores:
    estimates = (
        _estimate_mean(moments, offset, maximum - minimum)
        for moments, offset in zip(group, (minimum, minimum, 0.0), strict=False)
    )
    return GroupScores(group[0].device_count, *estimates)


def _estimate_mean(moments: _Moments, offset: float, width: float) -> Estimate:
    """Return Student's interval, with the variance sum(w² (x - mean)²) / sum(w)²."""
    device_count, w, wx, ww, wwx, wwxx = structs.astuple(moments)
    mean = offset + width * (wx / (w * _UNIT))
    if device_count == 1:
        return Estimate(mean, mean - width, mean + width, width)
    # The effective number of devices, w² / ww, minus 1.
    degrees_of_freedom = (w**2 - ww) / ww
    variance = (wwxx * w**2 - 2 * wwx * wx * w + ww * wx**2) / (w**4 * _UNIT**2)
    standard_error = width * math.sqrt(variance * (1 + 1 / degrees_of_freedom))
    margin = compute_t_quantile(max(1.0, degrees_of_freedom)) * standard_error
    return Estimate(mean, mean - margin, mean + margin, standard_error)
