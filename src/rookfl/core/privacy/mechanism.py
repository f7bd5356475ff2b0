"""The release of a round's sum: the only path from the devices' data to a private job's model."""

import hmac
import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass

import numpy as np
from msgspec import structs

from rookfl import tensors
from rookfl.core.config import JobConfig
from rookfl.core.masking.noise_plans import EVALUATION_SERIES, TRAINING_SERIES, NoisePlan
from rookfl.core.optimizer_interface import Vector
from rookfl.core.optimizers import dispatch
from rookfl.core.privacy.accounting import charge_rounds, create_noise_budget
from rookfl.core.privacy.correlation import MAX_ROUNDING_ERROR, PERSISTENT_FRACTION, correlate_noise
from rookfl.core.privacy.noise import sample_discrete_gaussian
from rookfl.core.privacy.participation import RecentParticipants
from rookfl.core.privacy.plan import compute_max_contribution, get_max_weight
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.settings.privacy import PrivacyAccount
from rookfl.tensors import IntVector, Tensors

STATE_TENSOR_NAMES = ("noise", "tags", "counts")


class PrivacyViolationError(ValueError):
    """Publishing the round would exceed the guarantee."""


@dataclass(frozen=True)
class PrivacyState:
    """What a round leaves for the next. It is as secret as the sums."""

    noise_buffer: IntVector
    participants: RecentParticipants

    @property
    def tensors(self) -> Tensors:
        arrays = self.noise_buffer, self.participants.tags, self.participants.counts
        return dict(zip(STATE_TENSOR_NAMES, arrays, strict=True))


@dataclass(frozen=True)
class Release:
    mean_delta: Vector
    effective_update_count: float
    # Of this round's independent noise, per value of `mean_delta`.
    noise_deviation: float
    account: PrivacyAccount
    # The blob of `account.state_digest`.
    blobs: dict[str, bytes]


def decode_state(content: bytes | None) -> PrivacyState:
    """`content` is None before the first round."""
    if content is None:
        empty = np.zeros(0, np.int64)
        return PrivacyState(np.zeros(1, np.int64), RecentParticipants(empty, empty))
    state = tensors.decode_tensors(content)
    noise_buffer, tags, counts = (state[name] for name in STATE_TENSOR_NAMES)
    return PrivacyState(noise_buffer, RecentParticipants(tags, counts))


def derive_noise_key(secret: str, round_id: int, input_digests: Iterable[str]) -> bytes:
    """`input_digests` must determine the parent and the sum.

    A new leader then repeats the same noise, since two noises for one sum could be averaged. Any
    other sum gets other noise, since one noise for two sums could be subtracted.
    """
    message = " ".join(["noise", str(round_id), *input_digests])
    return hmac.digest(secret.encode(), message.encode(), "sha256")


def compute_standard_deviation(
    config: JobConfig, noise_multiplier: float, parameter_count: int
) -> int:
    """Return that of a round's independent noise, in the units of the fixed-point sum."""
    assert config.privacy is not None
    filter_error = MAX_ROUNDING_ERROR * math.sqrt(parameter_count * config.privacy.round_count)
    bound = compute_max_contribution(config, parameter_count) + filter_error
    return math.ceil(noise_multiplier * bound)


def charge_sum(
    job_config: JobConfig, account: PrivacyAccount, holder_noise: NoisePlan | None
) -> PrivacyAccount:
    """Key holders may have released sums that were never published, and those count too.

    In a query they cost no round, because their devices are in no other sum.
    """
    config, is_query = job_config.privacy, job_config.query is not None
    assert config is not None
    if account.has_holder_noise != bool(holder_noise):
        raise PrivacyViolationError("the sum's noise is not from the job's source of noise")
    if holder_noise is None:
        return charge_rounds(config, account, 1)
    expected = (
        create_noise_budget(config, account),
        EVALUATION_SERIES if is_query else TRAINING_SERIES,
    )
    count = 1 if is_query else holder_noise.index - account.spent_round_count
    if (holder_noise.budget, holder_noise.series_name) != expected or count < 1:
        raise PrivacyViolationError("the key holders' noise does not follow the privacy account")
    if not holder_noise.is_listed:
        account = structs.replace(account, has_unlisted_sum=True)
    return charge_rounds(config, account, count)


def add_participants(
    config: JobConfig,
    account: PrivacyAccount,
    state: PrivacyState,
    entries: Collection[UpdateEntry],
) -> PrivacyState:
    """Raises `PrivacyViolationError` unless the budget allows a further round with `entries`."""
    assert config.privacy is not None
    if account.spent_round_count >= config.privacy.round_count:
        raise PrivacyViolationError(f"all {config.privacy.round_count} private rounds are spent")
    pseudonyms = [bytes.fromhex(entry.pseudonym) for entry in entries]
    if excluded_count := state.participants.find_excluded(pseudonyms).sum():
        raise PrivacyViolationError(
            f"{excluded_count} updates violate privacy.min_separation ({config.privacy.separation})"
        )
    participants = state.participants.add_round(pseudonyms, config.privacy.separation)
    return PrivacyState(state.noise_buffer, participants)


def release_sum(
    config: JobConfig,
    account: PrivacyAccount,
    state: PrivacyState,
    *,
    plan: RoundPlan,
    total: IntVector,
    entries: Collection[UpdateEntry],
    noise_key: bytes,
    slice_count: int = 1,
    holder_noise: NoisePlan | None = None,
) -> Release:
    """Add noise to `total` and charge the round. Raises `PrivacyViolationError`.

    Each value of `total` has the devices of one of `slice_count` slices. With `holder_noise`, it
    has its noise already.
    """
    assert config.privacy is not None
    state = add_participants(config, account, state, entries)
    account = charge_sum(config, account, holder_noise)
    multiplier, buffer = account.noise_multiplier, state.noise_buffer
    if holder_noise:
        multiplier = holder_noise.series.independent_multiplier
    deviation = compute_standard_deviation(config, multiplier, total.size)
    if not holder_noise:
        independent = sample_discrete_gaussian(noise_key, deviation, total.size)
        noise, buffer = correlate_noise(independent, buffer)
        total = total + noise
    # The realized weight depends on example counts, and the scale of the noise would reveal it.
    denominator = config.quorum * get_max_weight(config) * plan.unit_scale / slice_count
    relative_deviation = PERSISTENT_FRACTION * multiplier / config.quorum
    noise_power = total.size * relative_deviation * relative_deviation
    # Slices multiply the sampling variance by `slice_count`, and `noise_power` by its square.
    count = dispatch.compute_effective_update_count([1] * config.quorum, slice_count * noise_power)

    content = tensors.encode_tensors(PrivacyState(buffer, state.participants).tensors)
    digest = tensors.compute_digest(content)
    return Release(
        mean_delta=total / denominator,
        effective_update_count=count / slice_count,
        noise_deviation=deviation / denominator,
        account=structs.replace(account, state_digest=digest),
        blobs={digest: content},
    )
