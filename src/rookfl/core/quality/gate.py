"""Decides from a comparison whether a version may replace the release (journal/gate-groups.md)."""

import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from statistics import NormalDist

from msgspec import UNSET, structs

from rookfl.core.config import JobConfig
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.quality import (
    ALL_DEVICES,
    LOCALE_DIMENSION,
    OTHER_RELEASE_GROUP,
    OTHER_ROUTE_CAUSE,
    UNCOUNTED_GROUP,
    Estimate,
    FleetEvaluation,
    FleetGroup,
    GroupCounts,
    GroupScores,
    HiddenGroupTest,
    MetricScores,
    format_group,
)
from rookfl.core.records.releases import Gate
from rookfl.core.records.secure import MAX_LOCALE_SLICE_COUNT

# The probability above a 95% interval.
_INTERVAL_TAIL = 0.025
# A group has fewer devices than the fleet, so its tolerance is this multiple of the overall one.
_GROUP_TOLERANCE_FACTOR = 2.5
# The chance that a group's upper bound is below its true worsening.
_GROUP_MISS_RATE = 0.035
# The chance that an equal model seems worse overall, and the same for any of its groups.
_FALSE_ALARM_RATE = 0.015
# The chance that an equal model exceeds, in one test, the tolerance that a refusal recommends.
_POWER_TAIL = 0.05
# Of `min_locale_share`. A group with that share of the fleet has less in half of the cohorts.
_SHARE_MARGIN = 0.85
# The means omit a device with an invalid value, which would hide a model that diverges on it.
_MAX_ADDED_FAILURE_SHARE = 0.01
_FAILURE_STANDARD_DEVIATIONS = 4
# The limit keeps a baseline that fails on one group from excusing a candidate on another.
_MAX_RANDOM_FAILURE_RATE = 0.02
# Of the overall rate. The few reports of such a group do not represent its other devices.
_MIN_RELATIVE_COMPLETION_RATE = 0.25
# Of the invitations that a group gets in a uniform sample of the fleet.
_MIN_RELATIVE_INVITATION_RATE = 0.5
# Of a group's reports of a metric. With more invalid ones, the mean does not represent the group.
_MAX_INVALID_SHARE = 0.75
# A search over every tolerance would reveal a hidden mean, so its group is tested with only these.
_HIDDEN_GROUP_TOLERANCES = (0.0, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0)


class _ScoreFailure(str):
    """A failure that follows from the devices' scores, and not from a lack of them."""


def find_passing_share(gate: Gate, evaluation: FleetEvaluation, config: JobConfig) -> float | None:
    """Return a `min_locale_share` that passes, if the gate fails only for groups without scores.

    It exceeds such a group's share by the margin of `_compute_min_size`.
    """

    def is_passing(share: float) -> bool:
        changed_gate = structs.replace(gate, min_locale_share=share)
        return not list_gate_failures(changed_gate, evaluation, config)

    failures = list_gate_failures(gate, evaluation, config)
    if not failures or any(isinstance(failure, _ScoreFailure) for failure in failures):
        return None
    shares = [n / 100 for n in range(math.ceil(100 * gate.min_locale_share), 101)]
    index = bisect_left(shares, True, key=is_passing)
    return shares[index] if index < len(shares) else None


def list_gate_failures(gate: Gate, evaluation: FleetEvaluation, config: JobConfig) -> list[str]:
    """Return why the candidate of a completed comparison fails. No reason means that it passes."""
    if not all(scores.counts for scores in evaluation.metrics.values()):
        return ["it has no counts by group, because an earlier release ran it; repeat it"]
    is_noised = bool(config.privacy and config.secure_aggregation)
    if is_noised and any(
        scores.counts[ALL_DEVICES].noise_deviation is UNSET
        for scores in evaluation.metrics.values()
    ):
        return ["an earlier release ran it, and did not store the noise of its counts; repeat it"]
    reported = {
        name: scores
        for name, scores in evaluation.metrics.items()
        if config.metric_goals.get(name) != "none" and _is_reported(scores, evaluation.device_count)
    }
    names = gate.metrics or reported or ["every metric"]
    if absent := [name[:64] for name in names if name not in reported]:
        return [f'{name} has the goal "none", or no device reported it' for name in absent]
    metrics = {name: reported[name] for name in names}
    invited_count = next(iter(metrics.values())).counts[ALL_DEVICES].invited_count
    min_size = _compute_min_size(gate.min_locale_share, invited_count)
    failures = list_missing_groups(gate, evaluation)
    for group in evaluation.underrepresented_groups or ():
        if group.fleet_share >= gate.min_locale_share and not _is_missing(group, invited_count):
            # A large group of the fleet is tested even if it is a small one in this cohort.
            min_size = min(min_size, group.invited_count)
    failures += list_score_shortages(metrics.values(), min_size, config.min_metric_group_size)
    omitted_size = max(scores.max_omitted_group_size for scores in metrics.values())
    if config.secure_aggregation:
        if omitted_size >= max(1, min_size) and gate.min_locale_share < 1:
            failures.append(
                f"a locale with {omitted_size} of {invited_count} invited devices has no mean of "
                "its own, because the key holders' minimum pools it with others; "
                "raise cohort_size or min_locale_share"
            )
    elif omitted_size >= max(config.min_metric_group_size, min_size):
        failures.append("the result has no room for a large group; raise min_locale_share")
    elif omitted_size >= max(1, min_size):
        failures.append(
            f"a group with {omitted_size} of {invited_count} invited devices is below "
            "min_metric_group_size, and has no mean; raise cohort_size or min_locale_share"
        )
    for name, scores in metrics.items():
        causes: list[str] = []
        if sign := config.metric_signs.get(name):
            causes += _check_means(gate, scores, sign, min_size, len(metrics))
        elif any(any(_check_means(gate, scores, s, min_size, len(metrics))) for s in (1, -1)):
            causes.append(f'may have changed; set metric_goals.{name} to "min" or "max"')
        # If the means pass, the failure counts name a lower tolerance than an equal model needs.
        noise_causes = _check_resolution(gate, scores, min_size) if causes and is_noised else ()
        causes[:0] = *noise_causes, *_check_failure_counts(gate, scores, min_size)
        failures += [_ScoreFailure(f"{name} {cause}") for cause in causes]
    shares = {group.name: group.fleet_share for group in evaluation.underrepresented_groups or ()}
    # Each other cause is more specific than that a group lacks a test.
    return failures or [
        f"{name} {cause}"
        for name, scores in metrics.items()
        for cause in _check_coverage(scores, _list_signs(config, name), min_size, config, shares)
    ]


def run_hidden_group_tests(
    config: JobConfig, metric: str, group_count: int, group: GroupScores
) -> list[HiddenGroupTest]:
    """Return what a gate needs to judge `group`, whose estimates may not be stored."""
    difference, baseline = group.difference, group.baseline
    if difference is None or baseline is None:
        return []
    alarm_rate = _FALSE_ALARM_RATE / len(config.metrics) / group_count
    scale, tests = _GROUP_TOLERANCE_FACTOR * abs(baseline.mean), []
    for sign in _list_signs(config, metric):
        worsening = -sign * difference.mean
        bound = worsening + _compute_margin(difference, _GROUP_MISS_RATE)
        if bound > 0:
            # The small tolerances must not locate the mean more exactly than its standard error.
            bound = max(bound, difference.standard_error)
        tolerance = next((x for x in _HIDDEN_GROUP_TOLERANCES if bound <= x * scale), None)
        is_worse = worsening > _compute_margin(difference, alarm_rate)
        tests.append(HiddenGroupTest(sign, None if is_worse else tolerance, is_worse))
    return tests


def list_missing_groups(gate: Gate, evaluation: FleetEvaluation) -> list[str]:
    """Describe the large groups of the fleet that have too few invitations for a test."""
    if not (evaluation.underrepresented_groups and evaluation.metrics):
        return []
    if gate.min_locale_share == 1:
        # The cohort is a part of the fleet, so no missing group can have that share.
        return []
    if (first := evaluation.underrepresented_groups[0]).name == UNCOUNTED_GROUP:
        minutes = math.ceil(first.missing_seconds / 60)
        return [
            "the fleet's groups are unknown, because the job was restored or upgraded, or an "
            "aggregator has restarted, failed or not answered; "
            f"repeat the evaluation {minutes} min after this one"
        ]
    invited_count = next(iter(evaluation.metrics.values())).counts[ALL_DEVICES].invited_count
    min_size = max(1, _compute_min_size(gate.min_locale_share, invited_count))
    return [
        _describe_missing_group(group, invited_count)
        for group in evaluation.underrepresented_groups
        if group.fleet_share >= gate.min_locale_share
        and group.invited_count < min_size
        and _is_missing(group, invited_count)
    ]


def list_score_shortages(
    metrics: Iterable[MetricScores], min_size: float = 0, min_scored_count: int = 0
) -> list[str]:
    """Describe the groups with `min_size` invitations that their reports do not represent.

    An app that crashes or aborts on the candidate reports nothing.
    """
    groups: dict[str, GroupCounts] = {}
    completed_counts: dict[str, int] = {}
    # An older app may lack a metric, so a group is represented by the one that it reports most.
    for scores in metrics:
        for name, counts in scores.counts.items():
            groups[name] = max(groups.get(name, counts), counts, key=lambda c: c.scored_count)
            completed_count = counts.scored_count - _count_interrupted_devices(counts)
            completed_counts[name] = max(completed_counts.get(name, 0), completed_count)
    shortages = []
    for name, counts in groups.items():
        overall = groups[ALL_DEVICES]
        expected_count = overall.scored_count * counts.invited_count / overall.invited_count
        has_no_mean = counts.scored_count < min_scored_count
        is_rare = counts.scored_count < _MIN_RELATIVE_COMPLETION_RATE * expected_count
        share = counts.invited_count / overall.invited_count
        min_completed_count = _MIN_RELATIVE_COMPLETION_RATE * share * completed_counts[ALL_DEVICES]
        if counts.invited_count < min_size:
            continue
        if has_no_mean or is_rare:
            shortages.append(
                f"only {counts.scored_count} of {counts.invited_count} invited devices with "
                f"{name} scored the candidate"
            )
        elif completed_counts[name] < min_completed_count:
            shortages.append(
                f"only {completed_counts[name]} of {counts.invited_count} invited devices with "
                f"{name} scored both models"
            )
    return shortages


def _describe_missing_group(group: FleetGroup, invited_count: int) -> str:
    if group.name == OTHER_RELEASE_GROUP:
        return (
            f"{group.fleet_share:.1%} of the evaluating devices get another job's releases; "
            "a release needs the comparisons that --gate starts, which omit them"
        )
    remedy = "let those devices evaluate"
    if OTHER_ROUTE_CAUSE in group.name:
        remedy = "first release a model to all devices of the job with the more specific locale"
    return (
        f"{group.name} has {group.fleet_share:.1%} of the fleet, but {group.invited_count} of "
        f"{invited_count} invitations; {remedy}, or raise min_locale_share"
    )


def _is_reported(scores: MetricScores, device_count: int) -> bool:
    counts = scores.counts[ALL_DEVICES]
    if counts.noise_deviation:
        return scores.overall is not None or counts.absent_count < device_count - _get_noise(counts)
    unscored_count = min(scores.candidate_invalid_count, scores.baseline_invalid_count)
    return counts.invalid_count > 0 or unscored_count < device_count


def _get_noise(counts: GroupCounts) -> float:
    """Return the largest count that the key holders' noise explains."""
    return _FAILURE_STANDARD_DEVIATIONS * (counts.noise_deviation or 0.0)


def _list_signs(config: JobConfig, metric: str) -> list[int]:
    if sign := config.metric_signs.get(metric):
        return [sign]
    return [] if config.metric_goals.get(metric) == "none" else [1, -1]


def _check_coverage(
    scores: MetricScores,
    signs: list[int],
    min_size: float,
    config: JobConfig,
    fleet_shares: dict[str, float],
) -> Iterator[str]:
    """Describe each group with `min_size` invitations for which `_check_means` lacks evidence."""
    published = {ALL_DEVICES, *scores.list_groups()}
    for name, counts in scores.counts.items():
        report_count = counts.scored_count + counts.candidate_failure_count + counts.invalid_count
        valid_count = counts.scored_count - counts.baseline_failure_count
        if counts.invited_count < min_size:
            continue
        if counts.absent_count and report_count < config.min_metric_group_size + _get_noise(counts):
            # An older app may lack the metric. `list_score_shortages` then requires another one.
            # The devices that have it still need a test if they alone are a large group.
            metric_share = report_count / (report_count + counts.absent_count)
            expected_count = fleet_shares.get(name, 0.0) * scores.counts[ALL_DEVICES].invited_count
            if metric_share * max(counts.invited_count, expected_count) < max(1, min_size):
                continue
        scope = "" if name == ALL_DEVICES else f" with {name}"
        tested_signs = {test.sign for test in scores.hidden_groups.get(name, ())}
        if counts.invalid_count > _MAX_INVALID_SHARE * report_count:
            yield (
                f"is not finite or out of range for both models on {counts.invalid_count} of "
                f"{report_count} devices{scope}; widen its range, or gate on other metrics"
            )
        elif name in published or tested_signs.issuperset(signs):
            continue
        elif counts.noise_deviation:
            yield (
                f"has too few valid values{scope} for the key holders' noise; "
                "raise cohort_size or min_locale_share"
            )
        elif valid_count < config.min_metric_group_size:
            yield (
                f"has valid values on {valid_count} devices{scope}, fewer than "
                "min_metric_group_size; raise cohort_size or min_locale_share"
            )
        else:
            yield f"has a hidden mean{scope}, and no test for its goal; repeat the evaluation"


def _is_missing(group: FleetGroup, invited_count: int) -> bool:
    return group.invited_count < _MIN_RELATIVE_INVITATION_RATE * group.fleet_share * invited_count


def _compute_min_size(share: float, invited_count: int) -> float:
    """Return the invitations that a group with `share` of the fleet has in nearly every cohort."""
    expected_count = share * invited_count
    deviation = math.sqrt(expected_count * (1 - share))
    low_count = expected_count + NormalDist().inv_cdf(_GROUP_MISS_RATE) * deviation
    return min(_SHARE_MARGIN * expected_count, low_count)


def _count_interrupted_devices(counts: GroupCounts) -> int:
    return counts.baseline_failure_count - (counts.measured_failure_count or 0)


def _count_compared_devices(counts: GroupCounts) -> int:
    """Omit those that may have been interrupted, which show no failure of either model."""
    interrupted_count = _count_interrupted_devices(counts)
    return max(1, counts.scored_count + counts.candidate_failure_count - interrupted_count)


def _check_failure_counts(gate: Gate, scores: MetricScores, min_size: float) -> Iterator[str]:
    overall = scores.counts[ALL_DEVICES]
    # Failures that are independent of the model are equally frequent for both.
    random_count = min(overall.candidate_failure_count, overall.measured_failure_count or 0)
    random_rate = min(random_count / _count_compared_devices(overall), _MAX_RANDOM_FAILURE_RATE)
    # One remedy must decide every tested group, since a private job's device scores only once.
    noise_cause, cohort_factor, tolerance, has_tolerance = "", 0.0, 0.0, True
    for name, counts in scores.counts.items():
        if counts.invited_count < min_size:
            continue
        added_count = counts.candidate_failure_count - (counts.measured_failure_count or 0)
        device_count, deviation = _count_compared_devices(counts), counts.noise_deviation or 0.0
        factor, scope = (1, "") if counts is overall else (_GROUP_TOLERANCE_FACTOR, f" with {name}")
        limit = max(
            factor * _MAX_ADDED_FAILURE_SHARE * device_count,
            _FAILURE_STANDARD_DEVIATIONS * math.sqrt(2 * random_rate * device_count + deviation**2),
        )
        max_share = factor * max(gate.tolerance, _MAX_ADDED_FAILURE_SHARE)
        bound = added_count + _compute_noise_margin(counts, _INTERVAL_TAIL)
        if added_count > limit:
            yield f"is missing, not finite or out of range on {added_count} more devices{scope}"
            if counts is overall:
                return
        elif deviation:
            growth = _compute_resolvable_share(counts) / max_share
            growth = _add_slice_noise(scores, growth) if counts is overall else growth
            cohort_factor = max(cohort_factor, growth)
            if bound > max_share * device_count:
                tolerance = max(tolerance, bound / device_count / factor)
                has_tolerance &= bound < device_count
                noise_cause = noise_cause or (
                    f"may be missing, not finite or out of range on over {100 * max_share:g}% of "
                    f"the devices{scope}: the key holders' noise allows {bound:.0f} of "
                    f"{device_count}"
                )
    if noise_cause:
        cohort_size = math.ceil(cohort_factor * overall.invited_count)
        remedy = f"raise cohort_size to {cohort_size}" if cohort_factor > 1 else "evaluate again"
        if has_tolerance:
            tolerance = math.floor(1000 * tolerance + 1) / 1000
            remedy += f", or accept that many with this evaluation and tolerance {tolerance:g}"
        yield f"{noise_cause} ({remedy})"


def _add_slice_noise(scores: MetricScores, cohort_factor: float) -> float:
    """Raise `cohort_factor` for the pooled locales that then get slices, each with its noise."""
    pool = scores.counts.get(format_group(LOCALE_DIMENSION, POOLED_STRATUM))
    if not (pool and scores.max_omitted_group_size and cohort_factor > 1):
        return cohort_factor
    # A slice needs more invitations than the largest pooled locale has.
    slices_per_factor = pool.invited_count / scores.max_omitted_group_size
    slice_count = len(scores.counts) - 1
    # It solves factor = cohort_factor * sqrt(1 + factor * slices_per_factor / slice_count).
    half = cohort_factor**2 * slices_per_factor / slice_count / 2
    max_factor = cohort_factor * math.sqrt(MAX_LOCALE_SLICE_COUNT / slice_count)
    return min(half + math.hypot(half, cohort_factor), max_factor)


def _compute_noise_margin(counts: GroupCounts, tail_probability: float) -> float:
    return -NormalDist().inv_cdf(tail_probability) * (counts.noise_deviation or 0.0)


def _compute_resolvable_share(counts: GroupCounts) -> float:
    """Return the least limit on the share of failures that a model without any passes reliably."""
    margins = (_compute_noise_margin(counts, tail) for tail in (_INTERVAL_TAIL, _POWER_TAIL))
    return sum(margins) / _count_compared_devices(counts)


def _check_means(
    gate: Gate, scores: MetricScores, sign: int, min_size: float, metric_count: int
) -> Iterator[str]:
    if scores.overall is None:
        is_noised = scores.counts[ALL_DEVICES].noise_deviation
        suffix = ", or on too few for the key holders' noise" if is_noised else ""
        yield f"has valid values on fewer than min_metric_group_size devices{suffix}"
        return
    alarm_rate = _FALSE_ALARM_RATE / metric_count
    if cause := _check_group(scores.overall, sign, gate.tolerance, _INTERVAL_TAIL, alarm_rate):
        yield cause
    groups = _select_tested_groups(scores, min_size)
    tolerance, miss_rate = _GROUP_TOLERANCE_FACTOR * gate.tolerance, _GROUP_MISS_RATE
    for name, group in groups.items():
        # Bonferroni's correction, so that more groups do not refuse more equal models.
        if cause := _check_group(group, sign, tolerance, miss_rate, alarm_rate / len(groups)):
            yield f"with {name} {cause}"
    tested_tolerance = max(x for x in _HIDDEN_GROUP_TOLERANCES if x <= gate.tolerance)
    for name, tests in scores.hidden_groups.items():
        for test in tests:
            if test.sign != sign or scores.counts[name].invited_count < min_size:
                continue
            if test.is_worse:
                yield f"with {name} is worse: its mean is hidden"
            elif test.min_tolerance is None or test.min_tolerance > tested_tolerance:
                percentage = 100 * _GROUP_TOLERANCE_FACTOR * tested_tolerance
                yield f"with {name} may be over {percentage:g}% worse: its mean is hidden"


def _select_tested_groups(scores: MetricScores, min_size: float) -> dict[str, GroupScores]:
    return {
        name: group
        for name, group in scores.list_groups().items()
        if scores.counts[name].invited_count >= min_size and group != scores.overall
    }


def _check_resolution(gate: Gate, scores: MetricScores, min_size: float) -> Iterator[str]:
    """Describe intervals that are too wide for an equal model. The measured change has no part."""
    groups = _select_tested_groups(scores, min_size).values()
    tests = [(scores.overall, 1.0, _INTERVAL_TAIL)]
    tests += [(group, _GROUP_TOLERANCE_FACTOR, _GROUP_MISS_RATE) for group in groups]
    tolerances = [
        (
            _compute_margin(group.difference, miss_rate)
            + _compute_margin(group.difference, _POWER_TAIL)
        )
        / (factor * abs(group.baseline.mean))
        for group, factor, miss_rate in tests
        if group and group.difference and group.baseline and group.baseline.mean
    ]
    tolerances += [
        _compute_resolvable_share(counts) / (1 if name == ALL_DEVICES else _GROUP_TOLERANCE_FACTOR)
        for name, counts in scores.counts.items()
        if counts.invited_count >= min_size
    ]
    if (tolerance := max(tolerances, default=0.0)) > gate.tolerance:
        remedy = "narrow its range, or gate on other metrics"
        if tolerance <= 1:
            rounded = math.ceil(1000 * tolerance) / 1000
            remedy = f"reuse this evaluation with tolerance {rounded:g}, or raise cohort_size"
        yield (
            f"has too much of the key holders' noise for an equal model to pass reliably at "
            f"tolerance {gate.tolerance:g} ({remedy})"
        )


def _check_group(
    group: GroupScores, sign: int, tolerance: float, miss_rate: float, alarm_rate: float
) -> str | None:
    difference, baseline = group.difference, group.baseline
    if difference is None or baseline is None:
        return "has no baseline"
    worsening = -sign * difference.mean
    values = f"it changes from {baseline.mean:.4g} by {difference}"
    if worsening > _compute_margin(difference, alarm_rate):
        return f"is worse: {values}"
    if worsening + _compute_margin(difference, miss_rate) > tolerance * abs(baseline.mean):
        return f"may be over {100 * tolerance:g}% worse: {values}"
    return None


def _compute_margin(estimate: Estimate, tail_probability: float) -> float:
    """Rescale the 95% interval's margin to that of a one-sided bound."""
    quantile = NormalDist().inv_cdf
    return (estimate.high - estimate.mean) * quantile(tail_probability) / quantile(_INTERVAL_TAIL)
