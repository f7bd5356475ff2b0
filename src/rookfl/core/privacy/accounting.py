"""Epsilon and the noise multiplier, from OpenDP. No amplification by sampling is claimed."""

import functools
import math

from msgspec import UNSET, structs

from rookfl.core.masking.noise_plans import (
    EVALUATION_SERIES,
    MAX_SUM_COUNT,
    TRAINING_SERIES,
    NoiseBudget,
    NoiseSeries,
)
from rookfl.core.privacy.correlation import compute_squared_sensitivity
from rookfl.core.settings.privacy import PrivacyAccount, PrivacyConfig

_MULTIPLIER_RESOLUTION = 10_000
# If a device may train repeatedly, its one evaluation gets this multiple of the training's rho.
_EVALUATION_RATIO = 0.25


@functools.lru_cache(maxsize=256)
def compute_epsilon(noise_multiplier: float, sensitivity: float, delta: float) -> float:
    """Convert the zCDP of a discrete Gaussian mechanism, (sensitivity / multiplier)² / 2."""
    # Devices and aggregators import this package too, and never need the native library.
    import opendp.prelude as dp

    dp.enable_features("contrib")
    space = dp.vector_domain(dp.atom_domain(T=int)), dp.l2_distance(T=float)
    mechanism = dp.c.make_zCDP_to_approxDP(dp.m.make_gaussian(*space, noise_multiplier))
    return float(mechanism.map(sensitivity).epsilon(delta))  # type: ignore[no-untyped-call]


def open_account(config: PrivacyConfig, has_holder_noise: bool = False) -> PrivacyAccount:
    """Find the least noise with which `round_count` rounds stay within the budget."""
    low, high = 0, 10**6 * _MULTIPLIER_RESOLUTION
    training_square = compute_squared_sensitivity(config.round_count, config.separation)
    ratio = 1.0 if config.max_participation_count == 1 else _EVALUATION_RATIO

    def create_account(units: int) -> PrivacyAccount:
        evaluation_units = math.ceil(units / math.sqrt(ratio * training_square))
        multiplier = evaluation_units / _MULTIPLIER_RESOLUTION if has_holder_noise else UNSET
        return PrivacyAccount(units / _MULTIPLIER_RESOLUTION, evaluation_multiplier=multiplier)

    while high - low > 1:
        middle = (low + high) // 2
        account = charge_rounds(config, create_account(middle), config.round_count)
        low, high = (low, middle) if account.spent_epsilon <= config.epsilon else (middle, high)
    return create_account(high)


def charge_rounds(config: PrivacyConfig, account: PrivacyAccount, count: int) -> PrivacyAccount:
    """Evaluations change no version, so the first round also charges their part of the budget."""
    account = structs.replace(account, spent_round_count=account.spent_round_count + count)
    sensitivity = _compute_sensitivity(config, account)
    epsilon = compute_epsilon(account.noise_multiplier, sensitivity, config.delta)
    return structs.replace(account, spent_epsilon=epsilon)


def charge_evaluations(config: PrivacyConfig, account: PrivacyAccount) -> PrivacyAccount:
    """Return the account of a job that has evaluated, although it may have published no round."""
    if account.spent_round_count or not account.evaluation_multiplier:
        return account
    epsilon = compute_epsilon(account.evaluation_multiplier, 1.0, config.delta)
    return structs.replace(account, spent_epsilon=epsilon)


def close_account(config: PrivacyConfig, account: PrivacyAccount) -> PrivacyAccount:
    """Charge the whole budget, for a job whose later rounds and participants are unknown."""
    remaining_count = config.round_count - account.spent_round_count
    return structs.replace(charge_rounds(config, account, remaining_count), state_digest=None)


def compute_spent_rho(config: PrivacyConfig, account: PrivacyAccount) -> float:
    """Return the parameter of zero-concentrated differential privacy, which adds up over jobs."""
    return (_compute_sensitivity(config, account) / account.noise_multiplier) ** 2 / 2


def create_noise_budget(config: PrivacyConfig, account: PrivacyAccount) -> NoiseBudget:
    """Requires `account.has_holder_noise`. A device is in at most one evaluation."""
    assert account.evaluation_multiplier
    training = NoiseSeries(config.round_count, config.separation, account.noise_multiplier, True)
    evaluation = NoiseSeries(MAX_SUM_COUNT, MAX_SUM_COUNT, account.evaluation_multiplier)
    series = {TRAINING_SERIES: training, EVALUATION_SERIES: evaluation}
    return NoiseBudget(series, is_exclusive=config.max_participation_count == 1)


def compute_budget_epsilon(budget: NoiseBudget, delta: float) -> float:
    """Return the epsilon of all the sums that `budget` allows."""
    squares = [
        _compute_series_square(series) / series.noise_multiplier**2
        for series in budget.series.values()
    ]
    return compute_epsilon(1.0, math.sqrt((max if budget.is_exclusive else sum)(squares)), delta)


def _compute_series_square(series: NoiseSeries) -> float:
    if series.is_correlated:
        return compute_squared_sensitivity(series.sum_count, series.separation)
    return math.ceil(series.sum_count / series.separation)


def _compute_sensitivity(config: PrivacyConfig, account: PrivacyAccount) -> float:
    """In the unit in which the noise is `account.noise_multiplier`."""
    square = compute_squared_sensitivity(account.spent_round_count, config.separation)
    if account.evaluation_multiplier and account.spent_round_count:
        evaluation_square = (account.noise_multiplier / account.evaluation_multiplier) ** 2
        is_exclusive = config.max_participation_count == 1
        square = max(square, evaluation_square) if is_exclusive else square + evaluation_square
    return math.sqrt(square)
