"""What plans and manifests record about secure aggregation. `core/secure/` has the encoding."""

from msgspec import UNSET, Struct, UnsetType

from rookfl.core.masking.descriptor import Descriptor

# Starts the `abandon_reason` of an attempt whose retry assumes nothing of the updates' norms.
UNDECODABLE_SUM_REASON = "the unmasked sum is not usable"


class SecurePlan(Struct, frozen=True):
    slice_count: int
    bit_count: int
    # About the RMS of the words of a weighted slice whose norm is 1.
    norm_scale: float
    rotation_seed: int
    # Every update is scaled to the clip norm.
    is_normalized: bool = False
    # Apps of release 0.5.0 would abort a round with one of the next three fields, so only a cohort
    # without them gets these. Devices also sum their weighted norms, each limited to this value.
    max_summed_norm: float | UnsetType = UNSET
    # For each cell of `RoundPlan.cell_counts`, in sorted order: `SecureAssignment.metric_factor`.
    metric_factors: tuple[int, ...] | UnsetType = UNSET
    # The round may have `RoundPlan.exact`, although release 0.5.0 created the job.
    allows_exact: bool | UnsetType = UNSET
    # The clip norm follows from it. It is `BaseCounts.max_norm`, or from `derive_retry_norm`.
    retry_norm: float | UnsetType = UNSET

    @property
    def needs_masked_exact(self) -> bool:
        return bool(self.max_summed_norm or self.metric_factors or self.allows_exact)


class SecureState(Struct, frozen=True):
    """What a published round's sum implies for the next round's scale."""

    rotation_seed: int = 0
    # The expected norm of a slice's sum over its invited weight, or 0 if unknown.
    sum_norm: float = 0.0
    # Identifies the `training` table and the tensor roles with which that norm holds.
    training_digest: str = ""
    # A lowered fixed clip norm needs this value to fit the largest update.
    min_clip_norm: float | UnsetType = UNSET
    # The clip norm that the largest update needs, if a retry's scale has limited `min_clip_norm`.
    min_raised_clip_norm: float | UnsetType = UNSET


class BaseCounts(Struct, frozen=True):
    """The endorsement counts that devices have stored for a base, and compare in its retries."""

    base_version: int
    # By holder index: the first count that an attempt on this base had.
    counts: tuple[int | None, ...]
    # Whether the last attempt has another count, so that the devices of earlier ones decline it.
    has_changed: bool = False
    # The job was restored or created again, and no round has published since. Devices may then have
    # reports that it has no record of.
    is_inherited: bool = False
    # Before each attempt, a quorum of the holders had kept their disks and endorsed at most one
    # list for this base. One of them would therefore compare another sum of the model with it.
    has_single_list: bool | UnsetType = UNSET
    # A bound on the norms in the last attempt on this model whose clip norm did not fit them.
    max_norm: float | UnsetType = UNSET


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
