"""What, besides the model and a device's weight, determines that device's part of a sum."""

import math
from collections.abc import Collection, Mapping

import msgspec
import numpy as np
from msgspec import Struct

from rookfl.core.masking.combinations import bound_spread_size
from rookfl.core.secure.encoding import MAX_WORD_RMS
from rookfl.core.secure.parameters import EncodingParameters
from rookfl.core.secure.tail import NORM_BINS
from rookfl.system.serialization.hashing import hash_parts
from rookfl.tensors.control_variates import is_control

# Covers the floating-point error of a scale that is planned for exactly `MAX_WORD_RMS`.
_WORD_TOLERANCE = 1 + 2**-30


class ContributionRule(Struct, frozen=True, array_like=True):
    # Of the plan's fields whose change can alter some updates and not others.
    digest: bytes = b""
    is_normalized: bool = False
    has_exact_values: bool = False
    # It is 0 unless the round clips whole updates.
    clip_norm: float = 0.0
    # Of the fields that determine a delta before it is clipped or normalized.
    delta_digest: bytes = b""
    # Of the metrics' ranges. The jitter of `metric_factors` does not hide a large value.
    metric_digest: bytes = b""

    def bound_difference_size(
        self, earlier: "ContributionRule", norm_counts: Mapping[int, int], weights: Collection[int]
    ) -> float:
        """Return how many updates hide any one in the difference of two sums of one list.

        `norm_counts` and `weights` are those of the earlier sum. Equal sums give infinity.
        """
        if self._can_isolate_metric(earlier):
            return 0.0
        if (self.digest, self.is_normalized) == (earlier.digest, earlier.is_normalized):
            return math.inf
        is_measured = earlier.clip_norm and sum(norm_counts.values()) == len(weights)
        # A zero delta is in neither sum.
        counts = {index: count for index, count in norm_counts.items() if index and count}
        if not (self.is_normalized and is_measured and counts):
            return 0.0
        bounds = [[NORM_BINS.get_lower_bound(index + i) for i in (0, 1)] for index in counts]
        norms = np.repeat(bounds, list(counts.values()), axis=0)
        # An update's part of the earlier sum is its part of this one, times such a ratio.
        ratios = [np.minimum(norms, earlier.clip_norm)]
        if self.has_exact_values:
            # These are not normalized, so they differ only in the updates that were clipped.
            ratios.append(ratios[0][:, ::-1] / norms[:, ::-1])
        has_same_deltas = self.delta_digest == earlier.delta_digest
        return min(bound_spread_size(item, weights, has_same_deltas) for item in ratios)

    def _can_isolate_metric(self, earlier: "ContributionRule") -> bool:
        """Another range may exclude the value of a single device."""
        return len({self.metric_digest, earlier.metric_digest} - {b""}) > 1


def decode_contribution_rule(plan: str) -> ContributionRule:
    """`plan` is that of a descriptor."""
    try:
        parameters = msgspec.json.decode(plan, type=EncodingParameters)
    except msgspec.DecodeError:
        # Masking does not depend on the plan, which may be any text.
        return ContributionRule(hash_parts("plan", plan))
    digest = _hash_fields(
        parameters.training,
        parameters.tensor_scales,
        parameters.frozen_tensors,
        parameters.is_private,
        # The clip norm of a normalized round is only a unit.
        None if parameters.is_normalized else parameters.clip_norm,
        parameters.exact or None,
        parameters.max_summed_norm or None,
        parameters.scale if _can_shorten_words(parameters) else None,
    )
    # The scale of the controls follows the clip norm.
    scales = {name: x for name, x in parameters.tensor_scales.items() if not is_control(name)}
    return ContributionRule(
        digest,
        parameters.is_normalized,
        bool(parameters.exact),
        0.0 if parameters.is_normalized or parameters.is_private else parameters.clip_norm,
        _hash_fields(parameters.training, scales, parameters.frozen_tensors),
        _hash_fields(parameters.metric_ranges),
    )


def _can_shorten_words(parameters: EncodingParameters) -> bool:
    """A device shortens an update whose words exceed `MAX_WORD_RMS`, which acts as a clip norm."""
    max_norm = parameters.max_weight * parameters.scale * parameters.clip_norm
    return max_norm > _WORD_TOLERANCE * MAX_WORD_RMS * math.sqrt(parameters.body_length)


def _hash_fields(*fields: object) -> bytes:
    return hash_parts("contribution", msgspec.json.encode(fields, order="deterministic").decode())
