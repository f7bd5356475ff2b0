"""Epsilon and the noise multiplier, from OpenDP. No amplification by sampling is claimed."""

import math

from msgspec import structs

from rookfl.core.privacy.correlation import compute_squared_sensitivity
from rookfl.core.settings.privacy import PrivacyAccount, PrivacyConfig

_MULTIPLIER_RESOLUTION = 10_000


def compute_epsilon(noise_multiplier: float, sensitivity: float, delta: float) -> float:
    """Convert the zCDP of a discrete Gaussian mechanism, (sensitivity / multiplier)² / 2."""
    # Devices and aggregators import this package too, and never need the native library.
    import opendp.prelude as dp

    dp.enable_features("contrib")
    space = dp.vector_domain(dp.atom_domain(T=int)), dp.l2_distance(T=float)
    mechanism = dp.c.make_zCDP_to_approxDP(dp.m.make_gaussian(*space, noise_multiplier))
    return float(mechanism.map(sensitivity).epsilon(delta))  # type: ignore[no-untyped-call]


def open_account(config: PrivacyConfig) -> PrivacyAccount:
    """Find the least noise with which `round_count` rounds stay within the budget."""
    sensitivity = _compute_sensitivity(config, config.round_count)
    low, high = 0, 10**6 * _MULTIPLIER_RESOLUTION
    while high - low > 1:
        middle = (low + high) // 2
        epsilon = compute_epsilon(middle / _MULTIPLIER_RESOLUTION, sensitivity, config.delta)
        low, high = (low, middle) if epsilon <= config.epsilon else (middle, high)
    return PrivacyAccount(noise_multiplier=high / _MULTIPLIER_RESOLUTION)


def charge_rounds(config: PrivacyConfig, account: PrivacyAccount, count: int) -> PrivacyAccount:
    round_count = account.spent_round_count + count
    sensitivity = _compute_sensitivity(config, round_count)
    epsilon = compute_epsilon(account.noise_multiplier, sensitivity, config.delta)
    return structs.replace(account, spent_round_count=round_count, spent_epsilon=epsilon)


def close_account(config: PrivacyConfig, account: PrivacyAccount) -> PrivacyAccount:
    """Charge the whole budget, for a job whose later rounds and participants are unknown."""
    remaining_count = config.round_count - account.spent_round_count
    return structs.replace(charge_rounds(config, account, remaining_count), state_digest=None)


def _compute_sensitivity(config: PrivacyConfig, round_count: int) -> float:
    return math.sqrt(compute_squared_sensitivity(round_count, config.separation))
