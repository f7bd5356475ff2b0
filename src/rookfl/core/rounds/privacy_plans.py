"""The settings with which a fleet can train within a budget (journal/privacy-plans.md)."""

import math

from msgspec import Struct

from rookfl.core.config import MAX_COHORT_SIZE, JobConfig
from rookfl.core.masking.descriptor import SEED_COUNT
from rookfl.core.privacy import accounting
from rookfl.core.privacy.floor import DEPLOYMENT_MIN_QUORUM
from rookfl.core.rounds.pipeline import MAX_INVITED_ROUND_COUNT
from rookfl.core.settings.privacy import PrivacyConfig

# A round's independent noise over its number of updates. The first is that of the benchmarked
# secure job, and the last is used only if the fleet allows no less.
RELATIVE_NOISE_LEVELS = (7.6e-4, 1.1e-3, 1.5e-3)
_ROUND_COUNTS = (200, 100)
# The open round, the invited ones and the selecting one each need other devices.
_RESERVED_COHORT_COUNT = MAX_INVITED_ROUND_COUNT + 2
# A device of an exclusive budget cannot both train and evaluate.
_RESERVED_EVALUATION_COUNT = 4
_QUORUM_FRACTION = 5 / 6
_COHORT_STEP = 100


class SmallFleetError(ValueError):
    """No settings fit the population."""


class BudgetRequest(Struct, frozen=True):
    population: int
    epsilon: float
    delta: float
    is_secure: bool = True
    # The fraction of the invited devices that report.
    completion_rate: float = 0.6
    # The plan chooses each of these that is None.
    cohort_size: int | None = None
    round_count: int | None = None


class BudgetPlan(Struct, frozen=True):
    cohort_size: int
    quorum: int
    privacy: PrivacyConfig
    noise_multiplier: float
    # As in `RELATIVE_NOISE_LEVELS`.
    relative_noise: float
    min_population: int


def plan_budget(request: BudgetRequest) -> BudgetPlan:
    """Return the plan with the least noise, then the most rounds, then the smallest cohort.

    Raises `SmallFleetError`.
    """
    if request.delta * request.population >= 1:
        raise ValueError(
            f"delta is {request.delta:g}, which allows publishing a device's data; "
            f"expected less than {1 / request.population:.2g}, one over the population"
        )
    plans = _list_plans(request)
    if plan := next((item for item in plans if item.min_population <= request.population), None):
        return plan
    if not plans:
        raise SmallFleetError(
            f"epsilon {request.epsilon:g} needs cohorts of over {MAX_COHORT_SIZE:,} devices, or "
            "more excluded devices than a job can have; raise it, or lower the number of rounds"
        )
    raise SmallFleetError(
        f"a population of {request.population:,} is too small for epsilon {request.epsilon:g} at "
        f"delta {request.delta:g}; these settings need "
        f"{min(item.min_population for item in plans):,} devices"
    )


def _list_plans(request: BudgetRequest) -> list[BudgetPlan]:
    accounts = [
        (config, accounting.open_account(config, request.is_secure).noise_multiplier)
        for round_count in ([request.round_count] if request.round_count else _ROUND_COUNTS)
        for separation in _list_separations(round_count)
        for config in [PrivacyConfig(request.epsilon, request.delta, round_count, separation)]
    ]
    plans = (
        _create_plan(request, config, multiplier, level)
        for level in RELATIVE_NOISE_LEVELS
        for config, multiplier in accounts
    )
    return [plan for plan in plans if plan.cohort_size <= MAX_COHORT_SIZE and _is_valid(plan)]


def _is_valid(plan: BudgetPlan) -> bool:
    try:
        JobConfig(cohort_size=plan.cohort_size, quorum=plan.quorum, privacy=plan.privacy)
    except ValueError:
        return False
    return True


def _list_separations(round_count: int) -> list[int]:
    """Return the least separation for each of a few participation counts, in descending order."""
    counts = {round(1.5**exponent) for exponent in range(24)} | {round_count}
    return sorted({math.ceil(round_count / count) for count in counts}, reverse=True)


def _create_plan(
    request: BudgetRequest, config: PrivacyConfig, multiplier: float, level: float
) -> BudgetPlan:
    noise, rate = multiplier * math.sqrt(SEED_COUNT**request.is_secure), request.completion_rate
    update_count = max(noise / level, DEPLOYMENT_MIN_QUORUM / _QUORUM_FRACTION)
    size = request.cohort_size or _COHORT_STEP * math.ceil(update_count / rate / _COHORT_STEP)
    sum_count = config.separation - 1
    if request.is_secure and config.max_participation_count == 1:
        sum_count += _RESERVED_EVALUATION_COUNT
    population = math.ceil(size * (rate * sum_count + _RESERVED_COHORT_COUNT))
    quorum = max(1, round(_QUORUM_FRACTION * rate * size))
    return BudgetPlan(size, quorum, config, multiplier, noise / (rate * size), population)
