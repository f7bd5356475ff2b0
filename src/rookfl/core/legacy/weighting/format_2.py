"""The correction weights of formats 1 and 2. Stored versions depend on every bit of them."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping

from msgspec import structs

from rookfl.core.config import MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.legacy.weighting.format_3 import (
    MIN_COMPLETION_RATE,
    advance_histories,
    estimate_completion_rates,
)
from rookfl.core.records.manifest import (
    LearningState,
    RoundPlan,
    StratumHistory,
    StratumPlan,
    UpdateEntry,
)

_MAX_SHARE_RATIO = 4.0
_UNIT_WEIGHT = MAX_CORRECTION_WEIGHT * MIN_COMPLETION_RATE / _MAX_SHARE_RATIO


def complete_plan(config: JobConfig, state: LearningState, plan: RoundPlan) -> RoundPlan:
    remaining_count = min(state.remaining_short_round_count, config.short_round_count)
    plan = structs.replace(plan, is_short=remaining_count > 0 and not config.privacy)
    return _add_correction(config, state, plan) if config.correct_dropout else plan


def advance_state(
    state: LearningState, plan: RoundPlan, entries: Collection[UpdateEntry]
) -> LearningState:
    return structs.replace(
        state,
        remaining_short_round_count=max(0, state.remaining_short_round_count - 1),
        strata=advance_histories(state.strata, plan, entries),
    )


def _add_correction(config: JobConfig, state: LearningState, plan: RoundPlan) -> RoundPlan:
    """Scale each stratum's expected completions to its target share."""
    invited_counts = plan.invited_counts
    invited_total = sum(invited_counts.values())
    max_boost = 1.0 if config.privacy else config.max_locale_boost
    target_shares = _compute_target_shares(state.strata, invited_counts, max_boost)
    rates = estimate_completion_rates(state.strata, invited_counts)
    strata = {}
    for name, invited_count in invited_counts.items():
        share_ratio = target_shares[name] / (invited_count / invited_total)
        share_ratio = min(max(share_ratio, 1 / _MAX_SHARE_RATIO), _MAX_SHARE_RATIO)
        strata[name] = StratumPlan(invited_count, round(_UNIT_WEIGHT * share_ratio / rates[name]))
    return structs.replace(plan, strata=strata)


def _compute_target_shares(
    histories: Mapping[str, StratumHistory], invited_counts: Mapping[str, int], max_boost: float
) -> dict[str, float]:
    """Raise each locale's long-run share of the invitations toward the largest locale's.

    Devices declare their locale, so without `max_boost` one device could outweigh thousands.
    """
    earlier_counts = {name: history.long_run_invited for name, history in histories.items()}
    locale_counts = defaultdict(list)
    for name, count in [*earlier_counts.items(), *invited_counts.items()]:
        locale_counts[get_locale(name)].append(count)
    totals = {locale: math.fsum(counts) for locale, counts in locale_counts.items()}
    largest = max(totals.values(), default=0)

    def get_boost(name: str) -> float:
        total = totals[get_locale(name)]
        return largest / total if total * max_boost > largest else max_boost

    boosted_total = math.fsum(get_boost(name) * count for name, count in earlier_counts.items())
    boosted_total += math.fsum(get_boost(name) * count for name, count in invited_counts.items())
    return {
        name: get_boost(name) * (earlier_counts.get(name, 0.0) + count) / boosted_total
        for name, count in invited_counts.items()
    }
