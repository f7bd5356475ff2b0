"""Verification of a published version from its parent, its stored sum and its manifest."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from rookfl.core import weighting
from rookfl.core.manifest import Manifest, RoundPlan, VersionRecord, decode_manifest
from rookfl.core.publication import SUM_TENSOR_NAME, InvalidRoundError, derive_version
from rookfl.core.tensors import compute_digest, decode_tensors


class VerificationError(Exception):
    """The version is not what its manifest declares."""


@dataclass(frozen=True)
class VerificationResult:
    version: int
    update_count: int
    # False if the sum or the parent's optimizer state is pruned: the model was not recomputed.
    is_rederived: bool


def verify_version(
    record: VersionRecord, parent: VersionRecord | None, blobs: Mapping[str, bytes]
) -> VerificationResult:
    """Check `record`. `blobs` has the content of both records' digests, except pruned ones."""
    try:
        return _verify_version(record, parent, blobs)
    except (VerificationError, InvalidRoundError) as error:
        raise VerificationError(f"version {record.version}: {error}") from error


def _verify_version(
    record: VersionRecord, parent: VersionRecord | None, blobs: Mapping[str, bytes]
) -> VerificationResult:
    for digest in record.permanent_digests + (parent.permanent_digests if parent else []):
        _require(digest in blobs, f"blob {digest} is missing")
    for digest, content in blobs.items():
        _require(compute_digest(content) == digest, f"blob {digest} is corrupt")
    manifest = decode_manifest(blobs[record.manifest_digest])
    for field in ("version", "round_id", "model_digest", "sum_digest", "optimizer_digest"):
        _require(
            getattr(manifest, field) == getattr(record, field),
            f"{field} differs between the manifest and the version record",
        )
    if parent is None:
        _require(record.version == 0, "the parent is missing")
        return VerificationResult(record.version, update_count=0, is_rederived=True)

    _require(
        manifest.parent_manifest_digest == parent.manifest_digest
        and record.version == parent.version + 1
        and record.round_id > parent.round_id,
        f"the manifest does not follow version {parent.version}",
    )
    plan = _verify_weights(manifest, decode_manifest(blobs[parent.manifest_digest]))
    if record.sum_digest is None:
        raise VerificationError("the manifest names no sum")
    is_rederived = {record.sum_digest, parent.optimizer_digest} <= {*blobs, None}
    if is_rederived:
        derived = derive_version(
            parent,
            blobs,
            round_id=record.round_id,
            config=manifest.config,
            plan=plan,
            total=decode_tensors(blobs[record.sum_digest])[SUM_TENSOR_NAME],
            entries=manifest.updates,
        ).record
        _require(
            (derived.model_digest, derived.optimizer_digest)
            == (record.model_digest, record.optimizer_digest),
            "the model or optimizer state differs from the one derived from the parent and the sum",
        )
    return VerificationResult(record.version, len(manifest.updates), is_rederived)


def _verify_weights(manifest: Manifest, parent: Manifest) -> RoundPlan:
    config, plan, updates = manifest.config, manifest.plan, manifest.updates
    if plan is None:
        raise VerificationError("the manifest has no plan")
    _require(len({entry.pseudonym for entry in updates}) == len(updates), "a device is repeated")
    _require(
        len(updates) >= config.quorum,
        f"{len(updates)} updates are listed; the quorum is {config.quorum}",
    )
    invited_counts = Counter({name: stratum.invited_count for name, stratum in plan.strata.items()})
    _require(
        invited_counts.total() <= config.invitation_limit, "invitations exceed max_cohort_size"
    )
    _require(
        Counter(entry.stratum for entry in updates) <= invited_counts,
        "a stratum has more updates than invitations",
    )
    _require(
        plan == weighting.create_plan(config, parent.learning_state, invited_counts),
        "the plan does not follow from the parent's learning state",
    )
    for entry in updates:
        weight = weighting.compute_weight(config, plan, entry.stratum, entry.example_count)
        _require(
            entry.weight == weight > 0 and entry.scale == weighting.compute_scale(plan, entry.norm),
            f"the weight or scale of update {entry.pseudonym} does not follow from the plan",
        )
    _require(
        manifest.learning_state
        == weighting.advance_learning_state(parent.learning_state, plan, updates),
        "the learning state does not follow from the parent's and the listed updates",
    )
    return plan


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)
