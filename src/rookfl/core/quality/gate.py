"""Decides from a comparison whether a version may replace the release (journal/releases.md)."""

from collections.abc import Iterator, Mapping

from rookfl.core.records.quality import FleetEvaluation, GroupScores, MetricScores
from rookfl.core.records.releases import Gate

# The means omit a device with an invalid value, which would hide a model that diverges on it.
_MAX_ADDED_INVALID_SHARE = 0.01


def list_gate_failures(
    gate: Gate, evaluation: FleetEvaluation, metric_signs: Mapping[str, int]
) -> list[str]:
    """Return why the candidate of a completed comparison fails. No reason means that it passes."""
    reported = {
        name: scores
        for name, scores in evaluation.metrics.items()
        if name in metric_signs
        and min(scores.candidate_invalid_count, scores.baseline_invalid_count)
        < evaluation.device_count
    }
    failures = []
    for name in gate.metrics or reported or ["every metric"]:
        if scores := reported.get(name):
            causes = _check_metric(gate, scores, metric_signs[name], evaluation.device_count)
            failures += [f"{name} {cause}" for cause in causes]
        else:
            failures.append(f"{name[:64]} has no entry in metric_goals, or no device reported it")
    return failures


def _check_metric(gate: Gate, scores: MetricScores, sign: int, device_count: int) -> Iterator[str]:
    added_count = scores.candidate_invalid_count - scores.baseline_invalid_count
    if added_count > _MAX_ADDED_INVALID_SHARE * device_count:
        yield f"is missing, not finite or out of range on {added_count} more devices"
    if scores.overall is None:
        yield "has valid values on fewer than min_metric_group_size devices"
        return
    if cause := _check_group(gate, scores.overall, sign, is_overall=True):
        yield cause
    for locale, group in scores.locales.items():
        is_large = group.device_count >= gate.min_locale_share * scores.overall.device_count
        if is_large and (cause := _check_group(gate, group, sign, is_overall=False)):
            yield f"in {locale} {cause}"


def _check_group(gate: Gate, group: GroupScores, sign: int, is_overall: bool) -> str | None:
    difference, baseline = group.difference, group.baseline
    if difference is None or baseline is None:
        return "has no baseline"
    low, mean, high = sorted(-sign * x for x in (difference.low, difference.mean, difference.high))
    limit = gate.tolerance * abs(baseline.mean)
    values = f"it changes from {baseline.mean:.4g} by {difference}"
    if low > 0 or mean > limit:
        return f"is worse: {values}"
    if is_overall and high > limit:
        return f"may be over {100 * gate.tolerance:g}% worse: {values}"
    return None
