"""The `[privacy]` table of a job's configuration, and the record of the budget spent."""

import math
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType, structs

from rookfl.core.settings.base import DERIVED, Settings
from rookfl.core.settings.optimizer import WhitenedConfig

RoundCount = Annotated[int, Meta(ge=1, le=10_000)]
Epsilon = Annotated[float, Meta(ge=0.1, le=1000)]
# A larger delta would allow a mechanism that publishes the data of some devices outright.
Delta = Annotated[float, Meta(ge=1e-20, le=1e-3)]

_NON_PRIVATE_DEFAULTS = WhitenedConfig(
    learning_rate=0.7, beta1=0.6, beta2=0.6, damping=0.1, decay_rounds=27, tail_rate_fraction=0.07
)


class PrivacyConfig(Settings, frozen=True):
    """The budget of a whole job. docs/privacy.md describes each key."""

    epsilon: Epsilon
    delta: Delta
    round_count: RoundCount = 200
    min_separation: RoundCount | None = None
    frozen_tensors: tuple[str, ...] = ()

    @property
    def separation(self) -> int:
        """`min_separation`, which defaults to one contribution per device in the whole job."""
        return min(self.min_separation or self.round_count, self.round_count)

    @property
    def max_participation_count(self) -> int:
        return math.ceil(self.round_count / self.separation)


class PrivacyAccount(Struct, frozen=True):
    """What the versions up to and including one have spent."""

    # The standard deviation of each round's noise, over the largest contribution of one device.
    noise_multiplier: float
    spent_round_count: int = 0
    spent_epsilon: float = 0.0
    # The blob with the earlier noise and the recent participants. Version 0 has none.
    state_digest: str | None = None
    # Like `noise_multiplier`, for evaluations. Only a job whose key holders add the noise has it.
    evaluation_multiplier: float | UnsetType = UNSET
    # The key holders' noise of a published round has lacked `NoisePlan.is_listed`.
    has_unlisted_sum: bool | UnsetType = UNSET

    @property
    def has_holder_noise(self) -> bool:
        return self.evaluation_multiplier is not UNSET


def resolve_whitened_config(
    config: WhitenedConfig, privacy: PrivacyConfig | None = None
) -> WhitenedConfig:
    """Return `config` with a value for each key that it omits."""
    defaults = _create_private_defaults(privacy) if privacy else _NON_PRIVATE_DEFAULTS
    values = {key: value for key, value in structs.asdict(config).items() if value is not DERIVED}
    return structs.replace(defaults, **values)


def _create_private_defaults(privacy: PrivacyConfig) -> WhitenedConfig:
    """Return the defaults that suit noise (journal/differential-privacy.md)."""
    return WhitenedConfig(
        # Noise makes the tensors grow with each relative step, so a longer job needs smaller ones.
        learning_rate=round(min(0.9, 0.6 * (200 / privacy.round_count) ** (1 / 3)), 2),
        beta1=0.75,
        beta2=0.8,
        damping=1.0,
        decay_rounds=privacy.round_count,
        tail_rate_fraction=0.12,
    )


def format_budget(config: PrivacyConfig, account: PrivacyAccount) -> str:
    # Rounding to the nearest would understate what is spent.
    spent_epsilon = min(config.epsilon, math.ceil(100 * account.spent_epsilon) / 100)
    return (
        f"epsilon {spent_epsilon:g} of {config.epsilon:g} at delta {config.delta:g}, "
        f"{account.spent_round_count} of {config.round_count} rounds"
    )
