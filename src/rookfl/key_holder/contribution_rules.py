"""What, besides the model and a device's weight, determines that device's part of a sum."""

import msgspec
from msgspec import Struct

from rookfl.core.aggregation.clipping import MIN_WEIGHTS_NORM_RATIO
from rookfl.core.secure.parameters import EncodingParameters
from rookfl.system.serialization.hashing import hash_parts


class ContributionRule(Struct, frozen=True, array_like=True):
    # Of the plan's fields whose change can alter some updates and not others.
    digest: bytes = b""
    is_normalized: bool = False
    # The clip norm is at least the third quartile of the previous round's norms.
    covers_previous_norms: bool = False

    def can_repeat_list(self, earlier: "ContributionRule") -> bool:
        """Return whether two sums of one model and one list differ in no update, or in many."""
        if self.is_normalized == earlier.is_normalized:
            return self.digest == earlier.digest
        # Normalization changes only the updates that the other round does not clip.
        return (earlier if self.is_normalized else self).covers_previous_norms


def decode_contribution_rule(plan: str) -> ContributionRule:
    """`plan` is that of a descriptor."""
    try:
        parameters = msgspec.json.decode(plan, type=EncodingParameters)
    except msgspec.DecodeError:
        # Masking does not depend on the plan, which may be any text.
        return ContributionRule(hash_parts("plan", plan))
    fields = (
        parameters.training,
        parameters.tensor_scales,
        parameters.frozen_tensors,
        parameters.is_private,
        # The clip norm of a normalized round is only a unit.
        None if parameters.is_normalized else parameters.clip_norm,
        parameters.exact or None,
        parameters.max_summed_norm or None,
    )
    limits = parameters.outlier_rule.limits if parameters.outlier_rule else None
    return ContributionRule(
        hash_parts("contribution", msgspec.json.encode(fields, order="deterministic").decode()),
        parameters.is_normalized,
        bool(limits and limits.min_weights_norm <= MIN_WEIGHTS_NORM_RATIO * parameters.clip_norm),
    )
