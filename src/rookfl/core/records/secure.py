"""What plans and manifests record about secure aggregation. `core/secure/` has the encoding."""

from msgspec import UNSET, Struct, UnsetType

from rookfl.core.masking.descriptor import Descriptor
from rookfl.core.masking.noise_plans import NoisePlan

# Starts the `abandon_reason` of an attempt whose retry assumes nothing of the updates' norms.
UNDECODABLE_SUM_REASON = "the unmasked sum is not usable"
# Of an evaluation, with the pool.
MAX_LOCALE_SLICE_COUNT = 32


class SecurePlan(Struct, frozen=True):
    slice_count: int
    bit_count: int
    # About the RMS of the words of a weighted slice whose norm is 1.
    norm_scale: float
    rotation_seed: int
    # Every update is scaled to the clip norm.
    is_normalized: bool = False
    # Devices also sum their weighted norms, each limited to this value.
    max_summed_norm: float | UnsetType = UNSET
    # For each cell of `RoundPlan.cell_counts`, in sorted order: `SecureAssignment.metric_factor`.
    metric_factors: tuple[int, ...] | UnsetType = UNSET
    # The job corrects dropout, but no earlier round has measured it for `metric_factors`.
    lacks_dropout_history: bool | UnsetType = UNSET
    # In an evaluation: the locale of each slice. The last also has every other locale.
    slice_locales: tuple[str, ...] | UnsetType = UNSET
    # For each of the first slices: the fraction of its locale's devices that is in the last slice,
    # which has too few others.
    pooled_fractions: tuple[float, ...] | UnsetType = UNSET
    # Only format 5 sets the last two. A job of format 4 has `RoundPlan.exact` in this round.
    allows_exact: bool | UnsetType = UNSET
    # The clip norm follows from it, after an attempt whose clip norm did not fit the norms.
    retry_norm: float | UnsetType = UNSET


class SecureState(Struct, frozen=True):
    """What a published round's sum implies for the next round's scale."""

    rotation_seed: int = 0
    # Before format 6: the expected norm of a slice's sum over its invited weight.
    sum_norm: float = 0.0
    # Identifies the `training` table and the tensor roles with which the norms were measured.
    training_digest: str = ""
    # In format 5: the lower bounds of a fixed clip norm, before and after a retry's factor.
    min_clip_norm: float | UnsetType = UNSET
    min_raised_clip_norm: float | UnsetType = UNSET


class BaseCounts(Struct, frozen=True):
    """The endorsement counts that devices have stored for a base, and compare in its retries."""

    base_version: int
    # By holder index: the first count that an attempt on this base had.
    counts: tuple[int | None, ...]
    # Whether the last attempt has another count, so that the devices of earlier ones decline it.
    has_changed: bool = False
    # The job has the ID of a deleted one, whose reports devices remember, and is at version 0.
    is_inherited: bool = False
    # The most devices that one of the last attempt's key holders has in lists of the same model.
    listed_device_count: int | UnsetType = UNSET


class SecureRecord(Struct, frozen=True):
    """The key holders' endorsement of a manifest's updates, and what their sum has shown."""

    descriptor: Descriptor
    header_digest: bytes
    # By holder index.
    signatures: dict[int, bytes]
    # The largest RMS of a slice's unmasked words.
    deviation: float
    # The unmasked sum of the tails, after `suppress_small_metrics`.
    tail: list[int]
    # The result of `compute_density_scale`.
    density_scale: float | UnsetType = UNSET
    # What the key holders have added. They then release no tail, so `tail` has zeros.
    noise: NoisePlan | UnsetType = UNSET
