"""The weights, probe rounds and short rounds of format 3. Stored versions depend on every bit.

An update's weight has a factor for its declared stratum, and one for its observed arrival time:
devices that drop out, or that the close cuts off, resemble the slowest ones that finish. The second
factor moves weight only within a stratum (journal/dropout-correction.md).
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec import structs

from rookfl.core.config import MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.core.devices.locales import get_language
from rookfl.core.devices.selection import (
    BUILT_IN_ATTRIBUTES,
    MAX_STRATUM_COUNT,
    get_link_class,
    get_locale,
    split_stratum,
)
from rookfl.core.legacy.weighting.arrival_times import (
    CLASS_LATENESS,
    advance_arrival_state,
    compute_class_bounds,
    find_arrival_class,
    get_last_class_bounds,
)
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.records.manifest import (
    LearningState,
    RoundPlan,
    StratumHistory,
    StratumPlan,
    UpdateEntry,
)
from rookfl.core.weighting import target_shares
from rookfl.core.weighting.target_shares import Histories

PRIOR_COMPLETION_RATE = 0.6
MIN_COMPLETION_RATE = 0.05

_COMPLETION_DECAY = 0.7
_PRIOR_INVITATION_COUNT = 2.0
_PRIOR_UPDATE_COUNT = 10.0
# In multiples of the mean weight: the limit for any update, and for the mean of a rare locale.
_MAX_RELATIVE_WEIGHT = 12.0
_MAX_RARE_RELATIVE_WEIGHT = 4.0
# Between those two, a stratum's limit is its locale's share of the invitations times this.
_RELATIVE_WEIGHT_PER_SHARE = 200.0
# The weight of the prior slope of 1. Link classes that are drawn at random give about a tenth.
_PRIOR_SLOPE_WEIGHT = 200.0
# A short round is biased. While the loss falls by this ratio per round, later rounds erase that.
_SHORT_ROUND_LOSS_RATIO = 0.97
# Step counts are estimated from declarations, so their effect is bounded.
_MAX_STEP_RATIO = 3.0


def complete_plan(config: JobConfig, state: LearningState, plan: RoundPlan) -> RoundPlan:
    """Return `plan` with its weights, as that of a probe round, a short round or another one."""
    remaining_count = min(state.remaining_short_round_count, config.short_round_count)
    may_be_short, losses = remaining_count > 0 and not config.privacy, state.recent_losses
    if state.arrivals.rounds_until_probe == 0:
        plan = structs.replace(plan, is_probe=True)
    elif may_be_short and len(losses) == 2 and 0 < losses[1] < _SHORT_ROUND_LOSS_RATIO * losses[0]:
        plan = structs.replace(plan, is_short=True)
    else:
        plan = structs.replace(plan, min_open_seconds=state.arrivals.min_open_seconds)
    return _add_correction(config, state, plan) if config.correct_dropout else plan


def advance_state(
    state: LearningState, plan: RoundPlan, entries: Collection[UpdateEntry], evaluation: Evaluation
) -> LearningState:
    """Advance the fields of `state` that set the weights and the close."""
    remaining_count = max(0, state.remaining_short_round_count - 1)
    arrivals = advance_arrival_state(state.arrivals, plan, (e.arrival_seconds for e in entries))
    has_changed = target_shares.has_population_changed(state.strata, plan.invited_counts)
    class_bounds = get_last_class_bounds(arrivals)
    loss = evaluation.get("loss")
    return structs.replace(
        state,
        remaining_short_round_count=remaining_count,
        strata=advance_histories(state.strata, plan, entries, class_bounds, has_changed),
        arrivals=arrivals,
        late_step_ratio=advance_step_ratio(state.late_step_ratio, entries, class_bounds),
        recent_losses=(*state.recent_losses[-1:], loss.mean) if loss and remaining_count else (),
    )


def _add_correction(config: JobConfig, state: LearningState, plan: RoundPlan) -> RoundPlan:
    """Return `plan` with the weights of its strata and arrival classes."""
    invited_counts = plan.invited_counts
    rates = estimate_completion_rates(state.strata, invited_counts)
    weights = _compute_stratum_weights(config, state.strata, invited_counts, rates)
    # An arrival time depends on the device's data, so a private job must not weight by it.
    class_bounds = () if config.privacy else compute_class_bounds(state.arrivals)
    link_histories = _sum_by_link_class(state.strata)
    late_share = _estimate_late_share(link_histories.values()) if class_bounds else 0.0
    # A delta grows with its step count, so late updates with more steps need less weight.
    late_share /= late_share + (1 - late_share) * state.late_step_ratio
    strata = {}
    for name, invited_count in invited_counts.items():
        link_excess = _estimate_excess_lateness(link_histories[get_link_class(name)], 0.0)
        excess = _estimate_excess_lateness(state.strata.get(name, StratumHistory()), link_excess)
        strata[name] = StratumPlan(invited_count, weights[name], 1 + late_share * excess)
    factors = tuple(1 + late_share * (lateness - 1) for lateness in CLASS_LATENESS)
    return structs.replace(
        plan,
        strata=strata,
        arrival_bounds=class_bounds,
        arrival_factors=factors[: len(class_bounds) + 1],
    )


def compute_correction_weight(plan: RoundPlan, stratum: str, arrival_seconds: float) -> int:
    planned = plan.strata[stratum]
    factor = plan.arrival_factors[find_arrival_class(plan.arrival_bounds, arrival_seconds)]
    weight = round(planned.correction_weight * factor / planned.mean_arrival_factor)
    return min(max(weight, 1), MAX_CORRECTION_WEIGHT)


def advance_step_ratio(
    ratio: float, entries: Collection[UpdateEntry], class_bounds: Sequence[float]
) -> float:
    """Return the `late_step_ratio` after a published round."""
    pairs = [(_get_lateness(class_bounds, entry), entry.step_count) for entry in entries]
    late_total = math.fsum(lateness * step_count for lateness, step_count in pairs)
    late_mean = late_total / math.fsum(lateness for lateness, _ in pairs)
    round_ratio = late_mean * len(entries) / sum(entry.step_count for entry in entries)
    round_ratio = _bound_step_ratio(round_ratio)
    return round_ratio + _COMPLETION_DECAY * (ratio - round_ratio)


def advance_histories(
    histories: Histories,
    plan: RoundPlan,
    entries: Iterable[UpdateEntry],
    class_bounds: Sequence[float] = (),
    restarts_long_run: bool = False,
) -> dict[str, StratumHistory]:
    """Return `histories` after a published round, whose arrival classes have `class_bounds`."""
    excesses = defaultdict(list)
    excess_steps: Counter[str] = Counter()
    for entry in entries:
        lateness = _get_lateness(class_bounds, entry)
        excesses[entry.stratum].append(lateness - 1 if class_bounds else 0.0)
        excess_steps[entry.stratum] += entry.step_count - 1 if class_bounds else 0
    share_decay = 0.0 if restarts_long_run else target_shares.SHARE_DECAY
    strata = {}
    for name in histories.keys() | plan.strata.keys():
        history = histories.get(name, StratumHistory())
        invited_count = plan.strata[name].invited_count if name in plan.strata else 0
        strata[name] = StratumHistory(
            invited=_COMPLETION_DECAY * history.invited + invited_count,
            completed=_COMPLETION_DECAY * history.completed + len(excesses[name]),
            long_run_invited=share_decay * history.long_run_invited + invited_count,
            excess_lateness=_COMPLETION_DECAY * history.excess_lateness + math.fsum(excesses[name]),
            excess_step_count=_COMPLETION_DECAY * history.excess_step_count + excess_steps[name],
        )
    # Devices declare their locale, so the number of names is otherwise unbounded.
    names = sorted(strata, key=lambda name: (-strata[name].long_run_invited, name))
    return {name: strata[name] for name in sorted(names[:MAX_STRATUM_COUNT])}


def estimate_completion_rates(histories: Histories, names: Iterable[str]) -> dict[str, float]:
    """Shrink each stratum's rate toward its link class's, and that toward the overall rate."""
    overall_rate = _shrink_rate(_sum_histories(histories.values()), PRIOR_COMPLETION_RATE)
    link_histories = _sum_by_link_class(histories)
    rates = {}
    for name in names:
        link_rate = _shrink_rate(link_histories[get_link_class(name)], overall_rate)
        rate = _shrink_rate(histories.get(name, StratumHistory()), link_rate)
        rates[name] = max(rate, MIN_COMPLETION_RATE)
    return rates


def _compute_stratum_weights(
    config: JobConfig,
    histories: Histories,
    invited_counts: Mapping[str, int],
    rates: Mapping[str, float],
) -> dict[str, int]:
    """Scale each stratum's expected updates to its target share."""
    update_counts = {name: rates[name] * count for name, count in invited_counts.items()}
    update_total, invited_total = math.fsum(update_counts.values()), sum(invited_counts.values())
    locale_counts = target_shares.sum_by_key(invited_counts, get_locale)
    targets = target_shares.compute_target_counts(config, histories, invited_counts)
    # Example counts are private data, so the weights of a private job must not reveal them.
    if not config.privacy:
        targets = _discount_steps(histories, targets)
    mean_weight = math.fsum(targets.values()) / update_total
    for name, update_count in update_counts.items():
        # A few devices control both the boost and the completion rate of a rare locale.
        limit = _RELATIVE_WEIGHT_PER_SHARE * locale_counts[get_locale(name)] / invited_total
        max_weight = max(limit, _MAX_RARE_RELATIVE_WEIGHT) * mean_weight
        targets[name] = min(targets[name], max_weight * update_count)
    targets = _apply_population_shares(config, targets)
    max_weight = _MAX_RELATIVE_WEIGHT * math.fsum(targets.values()) / update_total
    return {
        name: max(1, round(MAX_CORRECTION_WEIGHT * min(1, targets[name] / count / max_weight)))
        for name, count in update_counts.items()
    }


def _apply_population_shares(config: JobConfig, counts: Mapping[str, float]) -> dict[str, float]:
    """Rescale `counts` until every attribute has its known shares (raking)."""
    attributes = (*BUILT_IN_ATTRIBUTES, *config.stratum_attributes)
    margins = []
    for attribute, shares in sorted(config.population_shares.items()):
        keys = {name: find_share_key(shares, name, attributes.index(attribute)) for name in counts}
        remainder = max(0.0, 1 - math.fsum(shares.values()))
        margins.append((keys, {None: remainder} | shares))
    result = dict(counts)
    for keys, targets in margins * target_shares.RAKING_ITERATION_COUNT:
        totals = target_shares.sum_by_key(result, keys.__getitem__)
        scaled = {n: c and c / totals[keys[n]] * targets[keys[n]] for n, c in result.items()}
        # A cohort may hold none of the values that have a share.
        if any(scaled.values()):
            result = scaled
    return result


def find_share_key(shares: Mapping[str, float], stratum: str, attribute_index: int) -> str | None:
    """Return the key of `shares` that covers `stratum`, before format 5."""
    values = split_stratum(stratum)[attribute_index : attribute_index + 1]
    if attribute_index == 0:
        values.append(get_language(values[0]))
    return next((value for value in values if value in shares), None)


def _discount_steps(histories: Histories, targets: Mapping[str, float]) -> dict[str, float]:
    """Lower the targets of strata whose devices take more steps, and so send longer deltas.

    The square root halves the error if an application's step count is not the estimated one.
    """
    total = _sum_histories(histories.values())
    prior = _shrink_mean(total.excess_step_count, total.completed, 0.0)
    discounted = {}
    for name, target in targets.items():
        history = histories.get(name, StratumHistory())
        excess = _shrink_mean(history.excess_step_count, history.completed, prior)
        discounted[name] = target / math.sqrt(_bound_step_ratio((1 + excess) / (1 + prior)))
    return discounted


def _bound_step_ratio(ratio: float) -> float:
    return min(max(ratio, 1 / _MAX_STEP_RATIO), _MAX_STEP_RATIO)


def _estimate_late_share(link_histories: Collection[StratumHistory]) -> float:
    """Return the share of the invited devices that are missing and resemble late arrivals.

    If all missing devices do, a link class's odds of being missing are proportional to its mean
    lateness. The slope between the two measures that, unless the link classes are equally late.
    """
    total = _sum_histories(link_histories)
    missing_count = total.invited - total.completed
    if missing_count <= 0 or total.completed <= 0:
        return 0.0
    mean_lateness = 1 + total.excess_lateness / total.completed
    products, squares = [_PRIOR_SLOPE_WEIGHT], [_PRIOR_SLOPE_WEIGHT]
    for history in link_histories:
        deviation = (1 + _estimate_excess_lateness(history, mean_lateness - 1)) / mean_lateness - 1
        scaled_missing = (history.invited - history.completed) * total.completed / missing_count
        products.append(deviation * (scaled_missing - history.completed))
        squares.append(deviation * deviation * history.completed)
    slope = math.fsum(products) / math.fsum(squares)
    return min(max(slope, 0.0), 1.0) * missing_count / total.invited


def _get_lateness(class_bounds: Sequence[float], entry: UpdateEntry) -> float:
    return CLASS_LATENESS[find_arrival_class(class_bounds, entry.arrival_seconds)]


def _estimate_excess_lateness(history: StratumHistory, prior: float) -> float:
    return _shrink_mean(history.excess_lateness, history.completed, prior)


def _shrink_mean(total: float, update_count: float, prior: float) -> float:
    return (total + _PRIOR_UPDATE_COUNT * prior) / (update_count + _PRIOR_UPDATE_COUNT)


def _shrink_rate(history: StratumHistory, prior_rate: float) -> float:
    completed = history.completed + _PRIOR_INVITATION_COUNT * prior_rate
    return completed / (history.invited + _PRIOR_INVITATION_COUNT)


def _sum_by_link_class(histories: Histories) -> defaultdict[int, StratumHistory]:
    groups = defaultdict(list)
    for name, history in histories.items():
        groups[get_link_class(name)].append(history)
    return defaultdict(StratumHistory, {key: _sum_histories(groups[key]) for key in groups})


def _sum_histories(histories: Iterable[StratumHistory]) -> StratumHistory:
    return StratumHistory(*map(math.fsum, zip(*map(structs.astuple, histories), strict=True)))
