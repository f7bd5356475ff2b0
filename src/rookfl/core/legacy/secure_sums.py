"""The decoding of a secure round's sum in formats 4 to 6."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.aggregation import secure_noise, secure_rounds
from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_initial_rules, get_rules
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.records.manifest import RoundPlan
from rookfl.core.records.secure import UNDECODABLE_SUM_REASON

# At this ratio of the modulus to a sum's RMS, 0.3% of the words wrap around.
_MIN_SPAN = 6.0


class NoiseFilter(secure_noise.NoiseFilter):
    def _is_constant(self, values: NDArray[np.float64], bounds: NDArray[np.float64]) -> bool:
        return False


def decode_sum(
    config: JobConfig, plan: RoundPlan, *arguments: Any, **options: Any
) -> secure_rounds.DecodedSum:
    """The scale of format 4, and that of a retry, does not fit the sum of all clipped updates."""
    assert plan.secure
    rules, modulus = get_rules(config), 1 << plan.secure.bit_count

    def check_span(deviations: Sequence[float]) -> None:
        if max(deviations) * _MIN_SPAN > modulus:
            raise MaskingError(
                f"{UNDECODABLE_SUM_REASON}: its RMS exceeds 1/{_MIN_SPAN:g} of the modulus, so a "
                "device has sent invalid values, or the updates exceed the round's scale"
            )

    is_bounded = rules.bounds_secure_sums and not plan.secure.retry_norm
    filter_type = NoiseFilter if rules.removes_secure_noise else None
    arguments += (None if is_bounded else check_span, filter_type)
    return secure_rounds.decode_sum(config, plan, *arguments, **options)


def get_private_slice_count(config: JobConfig, plan: RoundPlan) -> int:
    """A job that was created in format 4 does not multiply its private mean by `slice_count`."""
    is_scaled = get_initial_rules(config).scales_private_slices
    return plan.secure.slice_count if plan.secure and is_scaled else 1
