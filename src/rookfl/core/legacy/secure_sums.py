"""The decoding of a secure round's sum in formats 4 and 5."""

from collections.abc import Collection

from rookfl.core.aggregation import secure_rounds
from rookfl.core.aggregation.secure_rounds import DecodedSum, Unmasking
from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_initial_rules, get_rules
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.records.secure import UNDECODABLE_SUM_REASON
from rookfl.tensors import IntVector, Tensors

# At this ratio of the modulus to a sum's RMS, 0.3% of the words wrap around.
_MIN_SPAN = 6.0


def decode_sum(
    config: JobConfig,
    plan: RoundPlan,
    model: Tensors,
    masked_total: IntVector,
    entries: Collection[UpdateEntry],
    unmasking: Unmasking,
) -> DecodedSum:
    """The scale of format 4, and that of a retry, does not fit the sum of all clipped updates."""
    assert plan.secure
    words = secure_rounds.unmask_words(config, plan, model, masked_total, entries, unmasking)
    if get_rules(config).bounds_secure_sums and not plan.secure.retry_norm:
        secure_rounds.check_bounds(plan, entries, words)
    elif max(words.deviations) * _MIN_SPAN > 1 << plan.secure.bit_count:
        raise MaskingError(
            f"{UNDECODABLE_SUM_REASON}: its RMS exceeds 1/{_MIN_SPAN:g} of the modulus, so a "
            "device has sent invalid values, or the updates exceed the round's scale"
        )
    removes_noise = get_rules(config).removes_secure_noise and not config.privacy
    return secure_rounds.decode_words(config, plan, model, entries, unmasking, words, removes_noise)


def get_private_slice_count(config: JobConfig, plan: RoundPlan) -> int:
    """A job that was created in format 4 does not multiply its private mean by `slice_count`."""
    is_scaled = get_initial_rules(config).scales_private_slices
    return plan.secure.slice_count if plan.secure and is_scaled else 1
