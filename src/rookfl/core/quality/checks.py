"""When the regression guard checks a version, and what a check's scores change.

A check samples candidates beside the rounds, so no round waits for it (journal/paired-guard.md).
In a secure job it is an evaluation round instead (journal/masked-evaluations.md).
"""

import math
from collections.abc import Collection, Iterable, Mapping

from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.quality import paired_scores, trends
from rookfl.core.quality.paired_scores import GroupCounts, ScoreCounts, format_pool
from rookfl.core.records.guard import Check, GuardState, Reference, Rise, UnconfirmedAlert
from rookfl.core.records.quality import ALL_DEVICES, LOCALE_DIMENSION, Regression

_CHECK_INTERVAL_ROUND_COUNT = 20
# It bounds the cost of a mean that is noisy.
_MIN_RISE_INTERVAL_ROUND_COUNT = 10
# A check samples this many devices, or this many cohorts, in at most this many rounds. Pace
# steering supplies about 1.4 candidates per invitation, which enlarges a sample by as much.
_SAMPLE_SIZE, _MAX_SAMPLED_COHORT_COUNT, _MAX_SAMPLING_ROUND_COUNT = 700, 3, 10
_MAX_ROUND_SAMPLE_SIZE = 350
# Of the candidates, in a periodic check. Pace steering supplies this many spare ones.
_PERIODIC_FRACTION = 0.2
# Every transition of a round writes the references, and retention keeps their models.
_MAX_REFERENCE_COUNT, _MAX_REFERENCE_VERSION_COUNT = 128, 14
# A group that no check measures for this long is retired. It exceeds a day of 20-second rounds.
_MAX_ABSENT_ROUND_COUNT = 5000
# An undecided group raises an alert if the noise could hide harm to over this share of it.
_MAX_UNDECIDED_SHARE = 0.5

_SCORE_SHORTAGE = "too few of its devices sent scores, for which an app needs can_evaluate"
_MASKED_CHECK = "a job with [secure_aggregation] needs an evaluation round, and none has tested it"


def find_check_obstacle(config: JobConfig) -> str | None:
    """Return why the job's devices get no check."""
    if config.privacy and config.regression_guard != "pause":
        return (
            "a check would show a private job's devices a decision without noise; "
            'regression_guard = "pause" allows that'
        )
    return None


def get_reference_version(state: GuardState, groups: Iterable[str]) -> int:
    """Return the oldest reference of `groups`. A device compares the candidate with it."""
    uses_anchors = state.check is not None and state.check.uses_anchors
    references = [_get_reference(state, group) for group in groups]
    return min(_get_oldest_version(item) if uses_anchors else item.version for item in references)


def is_sampled(state: GuardState, position: float, groups: Iterable[str]) -> bool:
    """`position` is uniform from 0 to 1 over the devices, and is fixed during a check."""
    if not (state.check and state.check.is_sampling):
        return False
    check = state.check
    # The interval moves in each round, so that a small fleet is sampled completely.
    is_in_interval = (position - check.fraction * check.elapsed_round_count) % 1 < check.fraction
    return is_in_interval and get_reference_version(state, groups) < check.candidate_version


def list_scored_versions(state: GuardState) -> tuple[int, ...]:
    """Return the versions that devices download for the running check."""
    if state.check is None:
        return ()
    versions = {get_reference_version(state, [group]) for group in state.references}
    return tuple(sorted(versions | {state.check.candidate_version}))


def list_needed_versions(state: GuardState) -> set[int]:
    """Return the versions that a check may score, or that an alert or a regression may name."""
    return {
        *(reference.version for reference in state.references.values()),
        *map(_get_oldest_version, state.references.values()),
        *_list_steady_versions(state),
        *(v for item in state.trends.values() for x in item.values() for v, _ in x.steady_levels),
        *(rise.previous_version for rise in (state.rise, state.alert) if rise),
        *list_scored_versions(state),
        *state.due_versions,
    }


def observe_round(
    config: JobConfig, state: GuardState, version: int, levels: trends.RoundLevels
) -> GuardState:
    """Return the state after a round that measured `levels` on `version`, and published."""
    if config.regression_guard == "off":
        return GuardState()
    if check := state.check:
        check = structs.replace(check, elapsed_round_count=check.elapsed_round_count + 1)
        state = structs.replace(state, check=check)
    # With the key holders' noise, no round has levels.
    if not (levels or (config.privacy and config.secure_aggregation)):
        return state
    state = structs.replace(
        state,
        round_count=state.round_count + 1,
        trends=trends.advance_trends(state.trends, version, levels),
    )
    rise = trends.find_rise(state.trends, version)
    if rise and not state.rise and state.round_count >= state.next_rise_round:
        state = structs.replace(
            state,
            trends=trends.advance_trends({}, version, levels),
            next_rise_round=state.round_count + _MIN_RISE_INTERVAL_ROUND_COUNT,
            rise=rise,
            # An older reference may be so little trained that it is worse than the harmed version.
            due_versions=(rise.previous_version, version),
        )
    if obstacle := find_check_obstacle(config):
        state = structs.replace(state, references={}, check=None, due_versions=())
        return _raise_alert(state, obstacle)
    if config.secure_aggregation and (rise := state.rise):
        state = _raise_alert(structs.replace(state, due_versions=(rise.version,)), _MASKED_CHECK)
        if not (state.check or any(item.is_harmed for item in state.references.values())):
            reference = Reference(rise.previous_version, state.round_count)
            state = structs.replace(state, references={ALL_DEVICES: reference})
    if not state.references:
        state = structs.replace(state, references={ALL_DEVICES: Reference(version, 0)})
    # A round's version follows its base.
    return state if state.check else _start_check(config, state, version + 1)


def conclude_check(
    config: JobConfig, state: GuardState, sums: GroupCounts, latest_version: int
) -> tuple[GuardState, Regression | None] | None:
    """Return None while the running check continues, or else the next state and what it found."""
    check = state.check
    # A shorter sample would favor the devices that check in first, which may be false ones.
    if check is None or (check.is_sampling and check.elapsed_round_count == 0):
        return None
    measured = paired_scores.select_measured_groups(config, sums)
    harmed = paired_scores.find_harmed_groups(config, measured)
    known_groups = {group for group, item in state.references.items() if item.is_harmed}
    is_complete = _is_complete(state, check, sums.get(ALL_DEVICES, {}), ALL_DEVICES in measured)
    if not (is_complete or harmed.keys() - known_groups):
        return None
    # A group that has become small keeps its own reference, which advances only with its pool's.
    pooled = paired_scores.select_pooled_groups(
        sums, measured, state.references.keys() - known_groups
    )
    undecided = paired_scores.find_undecided_groups(sums, measured | pooled)
    oldest_version = get_reference_version(state, state.references)
    if undecided and harmed:
        # All devices have scored `oldest_version`, and no later one is confirmed for all groups.
        state = _set_references(state, harmed, oldest_version)
    references = _update_references(config, state, measured, pooled, harmed, undecided, is_complete)
    regression = _describe_regression(state, check, measured, pooled, harmed) if harmed else None
    noise_alert = (
        None if harmed else _create_noise_alert(check, oldest_version, measured, undecided)
    )
    state = structs.replace(state, check=None, references=_merge_references(state, references))

    def is_tested(rise: Rise | None) -> bool:
        if regression or rise is None or check.candidate_version < rise.version:
            return regression is not None
        if not rise.metric and rise.group != ALL_DEVICES:
            # It is an earlier `noise_alert`, and this check has repeated its comparison.
            # A pool is absent once a larger cohort has given each of its locales a slice.
            is_split = rise.group == format_pool(rise.group) and rise.group not in sums
            group = ALL_DEVICES if is_split else rise.group
            return group in measured and oldest_version <= rise.previous_version
        # A group with a small share has been tested in its pool.
        counts = sums.get(rise.group, {}).get(rise.metric, ScoreCounts())
        has_scores = counts.scored_count >= config.min_metric_group_size
        # Scores that suggest harm and are too few for a regression refute nothing.
        return has_scores and not paired_scores.suggests_harm(counts)

    if is_tested(state.alert):
        state = structs.replace(state, alert=None)
    if is_tested(state.rise):
        state = structs.replace(state, rise=None, due_versions=())
    if not state.due_versions:
        state = _raise_alert(state, _SCORE_SHORTAGE)
    state = structs.replace(state, alert=state.alert or noise_alert)
    state = _start_check(config, state, latest_version)
    has_anchors = any(item.anchor_version is not None for item in references.values())
    if (
        has_anchors
        and _is_periodic(config)
        and not (state.check or check.uses_anchors or regression)
    ):
        anchor_check = structs.replace(
            _create_check(config, latest_version, check.candidate_version, is_due=False),
            uses_anchors=True,
        )
        state = structs.replace(state, check=anchor_check)
    return state, regression


def replace_unreadable_version(
    config: JobConfig, state: GuardState, version: int, latest_version: int
) -> GuardState:
    """Raise an alert, and restart the running check without `version`.

    Its groups get the next later reference, or else the candidate. A harmed group keeps it, so
    that no check against a harmed version ends the regression.
    """
    assert state.check
    candidate_version = state.check.candidate_version
    later_versions = [item for item in list_scored_versions(state) if item > version]
    successor = min(later_versions, default=latest_version)
    cause = f"no coordinator has a readable model of version {version}"
    alert = UnconfirmedAlert("", ALL_DEVICES, version, successor, cause)
    references = {
        group: structs.replace(
            item,
            version=successor if item.version == version and not item.is_harmed else item.version,
            anchor_version=None if item.anchor_version == version else item.anchor_version,
        )
        for group, item in state.references.items()
    }
    state = structs.replace(state, references=references, check=None, alert=state.alert or alert)
    if any(item.version == version for item in references.values()):
        return _raise_alert(structs.replace(state, due_versions=()), cause)
    due_versions = (candidate_version, *state.due_versions)
    due_versions = tuple(successor if item == version else item for item in due_versions)
    return _start_check(config, structs.replace(state, due_versions=due_versions), latest_version)


def _get_reference(state: GuardState, group: str) -> Reference:
    references = state.references
    return references.get(group) or references.get(format_pool(group)) or references[ALL_DEVICES]


def _get_oldest_version(reference: Reference) -> int:
    return reference.version if reference.anchor_version is None else reference.anchor_version


def _update_references(
    config: JobConfig,
    state: GuardState,
    measured: GroupCounts,
    pooled: GroupCounts,
    harmed: Mapping[str, str],
    undecided: Collection[str],
    is_complete: bool,
) -> dict[str, Reference]:
    """Return the references that the running check has tested."""
    assert state.check
    candidate_version, uses_anchors = state.check.candidate_version, state.check.uses_anchors
    # All devices of a masked check score the oldest reference, so no group can keep its own.
    is_stale = config.secure_aggregation and any(map(paired_scores.has_improved, measured.values()))
    references, counts = {}, measured | pooled
    for group in counts | (state.references if is_stale else {}):
        tested_group = format_pool(group) if group in pooled else group
        tests = [counts[key] for key in (group, tested_group) if key in counts]
        is_confirmed = bool(tests) and all(map(paired_scores.is_confirmed, tests))
        is_confirmed &= group not in undecided and tested_group not in undecided
        reference = _get_reference(state, group)
        version, anchor_version = reference.version, reference.anchor_version
        is_harmed = reference.is_harmed and group in state.references
        if tested_group in harmed:
            version = get_reference_version(state, [group])
            anchor_version = None if uses_anchors else anchor_version
            is_harmed = is_harmed or group in harmed
        elif is_complete and uses_anchors:
            anchor_version = None if is_confirmed else anchor_version
        elif is_complete and candidate_version > version:
            if is_confirmed:
                version, is_harmed = candidate_version, False
            elif not is_harmed and (is_stale or paired_scores.has_improved(tests[-1])):
                version, anchor_version = candidate_version, _get_oldest_version(reference)
        measured_round = state.round_count if tests else reference.measured_round
        references[group] = Reference(version, measured_round, is_harmed, anchor_version)
    return references


def _set_references(state: GuardState, groups: Iterable[str], version: int) -> GuardState:
    changed = {key: structs.replace(_get_reference(state, key), version=version) for key in groups}
    return structs.replace(state, references=state.references | changed)


def _create_noise_alert(
    check: Check,
    reference_version: int,
    measured: GroupCounts,
    undecided: Mapping[str, tuple[float, str]],
) -> UnconfirmedAlert | None:
    """Of the groups beyond `_MAX_UNDECIDED_SHARE`, name the one with the worst count."""
    candidates = [
        (measured[group][metric].net_share, group, metric)
        for group, (max_share, metric) in undecided.items()
        if group in measured and max_share > _MAX_UNDECIDED_SHARE
    ]
    if not candidates:
        return None
    _, group, metric = max(candidates)
    cause = (
        f"the key holders' noise could hide a much worse {metric} on over "
        f"{_MAX_UNDECIDED_SHARE:.0%} of a locale's devices; raise cohort_size"
    )
    return UnconfirmedAlert("", group, reference_version, check.candidate_version, cause)


def _raise_alert(state: GuardState, cause: str) -> GuardState:
    """Turn `state.rise` into an alert. An earlier alert stays, since it names an older version."""
    alert = UnconfirmedAlert(**structs.asdict(state.rise), cause=cause) if state.rise else None
    return structs.replace(state, rise=None, alert=state.alert or alert)


def _list_steady_versions(state: GuardState) -> list[int]:
    return [trend.steady_version for groups in state.trends.values() for trend in groups.values()]


def _is_periodic(config: JobConfig) -> bool:
    """A masked check takes a round, so a secure job whose rounds have metrics waits for a rise."""
    return bool(config.privacy or not config.secure_aggregation)


def _is_period_over(state: GuardState) -> bool:
    return state.round_count >= state.last_check_round + _CHECK_INTERVAL_ROUND_COUNT


def _start_check(config: JobConfig, state: GuardState, latest_version: int) -> GuardState:
    """Start the check that is due, if any."""
    oldest_version = get_reference_version(state, state.references)
    # The last one stays in any case, since only its check ends the rise.
    due = [*(v for v in state.due_versions[:-1] if v > oldest_version), *state.due_versions[-1:]]
    if not (due or (_is_periodic(config) and _is_period_over(state))):
        return state
    # A version in a series of worse rounds must wait for the check of the version before them.
    steady_version = min(_list_steady_versions(state), default=latest_version)
    check = _create_check(config, latest_version, due[0] if due else steady_version, bool(due))
    return structs.replace(
        state, check=check, due_versions=tuple(due[1:]), last_check_round=state.round_count
    )


def _create_check(config: JobConfig, check_id: int, candidate_version: int, is_due: bool) -> Check:
    cohort_size = config.cohort_size
    fraction = min(1.0 if is_due else _PERIODIC_FRACTION, _MAX_ROUND_SAMPLE_SIZE / cohort_size)
    cohort_count = min(_SAMPLE_SIZE / cohort_size, _MAX_SAMPLED_COHORT_COUNT)
    round_count = min(math.ceil(round(cohort_count / fraction, 6)), _MAX_SAMPLING_ROUND_COUNT)
    return Check(
        check_id, candidate_version, fraction, 0 if config.secure_aggregation else round_count
    )


def _is_complete(
    state: GuardState, check: Check, overall: Mapping[str, ScoreCounts], has_verdict: bool
) -> bool:
    """Devices that vanish stay pending until their deadline, for which no later check waits."""
    scored_count = max((counts.scored_count for counts in overall.values()), default=0)
    pending_count = max((counts.pending_count for counts in overall.values()), default=0)
    is_next_due = state.due_versions or _is_period_over(state)
    if is_next_due and has_verdict and scored_count > pending_count:
        return True
    if state.due_versions and check.uses_anchors:
        return True
    return not (check.is_sampling or pending_count)


def _describe_regression(
    state: GuardState,
    check: Check,
    measured: GroupCounts,
    pooled: GroupCounts,
    harmed: Mapping[str, str],
) -> Regression:
    """Name the largest group that is mostly harmed, or else the most harmed one."""

    def rank_group(group: str) -> tuple[float, int, bool]:
        counts = measured[group][harmed[group]]
        return min(counts.net_share, 0.5), counts.scored_count, group == ALL_DEVICES

    group = max(harmed, key=rank_group)
    counts = measured[group][harmed[group]]
    members = [
        name
        for name, metrics in pooled.items()
        if format_pool(name) in harmed and not paired_scores.is_confirmed(metrics)
    ]
    return Regression(
        metric=harmed[group],
        last_good_version=get_reference_version(state, [*harmed, *members]),
        last_good_value=counts.reference_total / counts.scored_count,
        version=check.candidate_version,
        value=counts.candidate_total / counts.scored_count,
        locale=None if group == ALL_DEVICES else group.removeprefix(f"{LOCALE_DIMENSION}="),
    )


def _merge_references(state: GuardState, measured: dict[str, Reference]) -> dict[str, Reference]:
    """Beyond the limits, the groups that have been absent longest lose their references."""
    merged = {ALL_DEVICES: state.references[ALL_DEVICES]} | measured
    merged |= {group: item for group, item in state.references.items() if group not in merged}
    references: dict[str, Reference] = {}
    versions: set[int] = set()
    for group, reference in list(merged.items())[:_MAX_REFERENCE_COUNT]:
        is_retired = state.round_count > reference.measured_round + _MAX_ABSENT_ROUND_COUNT
        own_versions = {reference.version, _get_oldest_version(reference)}
        has_room = len(versions | own_versions) <= _MAX_REFERENCE_VERSION_COUNT
        if group == ALL_DEVICES or (has_room and not is_retired):
            references[group] = reference
            versions |= own_versions
    return references
