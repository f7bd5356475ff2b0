"""The correction weights of formats 1 and 2. Stored versions depend on every bit of them."""

import math
from collections import defaultdict
from collections.abc import Mapping

from msgspec import structs

from rookfl.core.config import MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.optimizers.whitened import is_model_trained
from rookfl.core.records.manifest import LearningState, RoundPlan, StratumHistory, StratumPlan
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.weighting.dropout_correction import MIN_COMPLETION_RATE, estimate_completion_rates
from rookfl.tensors import Tensors

_MAX_SHARE_RATIO = 4.0
_UNIT_WEIGHT = MAX_CORRECTION_WEIGHT * MIN_COMPLETION_RATE / _MAX_SHARE_RATIO


def count_short_rounds(config: JobConfig, initial_model: Tensors) -> int:
    fine_tune = config.optimizer.fine_tune if isinstance(config.optimizer, WhitenedConfig) else None
    if fine_tune is None:
        fine_tune = is_model_trained(initial_model)
    return 0 if fine_tune else config.short_round_count


def add_correction(config: JobConfig, state: LearningState, plan: RoundPlan) -> RoundPlan:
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
