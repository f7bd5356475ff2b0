"""Verification of a published version from its parent, its stored sum and its manifest."""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec import structs

from rookfl.core.aggregation import clipping
from rookfl.core.aggregation.secure_rounds import Unmasking, check_endorsements
from rookfl.core.aggregation.secure_statistics import is_tail_possible, summarize_masked_metrics
from rookfl.core.legacy.selection import Arithmetic, select_arithmetic
from rookfl.core.masking.descriptor import Attempt, MaskingError
from rookfl.core.outlier_verdicts import find_outlier_cause
from rookfl.core.privacy import accounting, mechanism, rules
from rookfl.core.records.manifest import Manifest, RoundPlan, VersionRecord, decode_manifest
from rookfl.core.records.outliers import Relaxation
from rookfl.core.secure.sums import MaskSums
from rookfl.core.secure.tail import count_tail_words, split_tail
from rookfl.core.versions.publication import (
    MASK_TENSOR_NAMES,
    NOISE_KEY_TENSOR_NAME,
    SUM_TENSOR_NAME,
    InvalidRoundError,
)
from rookfl.tensors import compute_digest, decode_tensors


class VerificationError(Exception):
    """The version is not what its manifest declares."""


@dataclass(frozen=True)
class VerificationResult:
    version: int
    update_count: int
    # False if the sum, or the parent's model or optimizer state, is pruned.
    is_rederived: bool
    rollback_version: int | None = None
    is_lost: bool = False


def verify_version(
    record: VersionRecord,
    parent: VersionRecord | None,
    blobs: Mapping[str, bytes],
    restored: VersionRecord | None = None,
) -> VerificationResult:
    """Check `record`. `blobs` has the content of its and `parent`'s digests, except pruned ones.

    A rollback also needs `restored`, the record of the version whose model it repeats.
    """
    try:
        return _verify_version(record, parent, blobs, restored)
    except (
        VerificationError,
        InvalidRoundError,
        MaskingError,
        mechanism.PrivacyViolationError,
    ) as error:
        raise VerificationError(f"version {record.version}: {error}") from error


def _verify_version(
    record: VersionRecord,
    parent: VersionRecord | None,
    blobs: Mapping[str, bytes],
    restored: VersionRecord | None,
) -> VerificationResult:
    for source in filter(None, (record, parent)):
        _require(source.manifest_digest in blobs, f"blob {source.manifest_digest} is missing")
    for digest, content in blobs.items():
        _require(compute_digest(content) == digest, f"blob {digest} is corrupt")
    manifest = decode_manifest(blobs[record.manifest_digest])
    for field in (
        "version",
        "round_id",
        "model_digest",
        "sum_digest",
        "optimizer_digest",
        "is_lost",
        "privacy",
    ):
        _require(
            getattr(manifest, field) == getattr(record, field),
            f"{field} differs between the manifest and the version record",
        )
    if parent is None:
        _require(record.version == 0, "the parent is missing")
        return VerificationResult(record.version, update_count=0, is_rederived=True)

    is_restore = manifest.rollback_version == parent.version < record.version - 1
    _require(
        manifest.parent_manifest_digest == parent.manifest_digest
        and (record.version == parent.version + 1 or is_restore)
        and (record.round_id > parent.round_id or manifest.rollback_version is not None),
        f"the manifest does not follow version {parent.version}",
    )
    parent_manifest = decode_manifest(blobs[parent.manifest_digest])
    _verify_account(manifest, parent_manifest, is_restore)
    if manifest.rollback_version is not None:
        _require(
            restored is not None
            and (restored.version, restored.model_digest)
            == (manifest.rollback_version, record.model_digest)
            and restored.version <= parent.version,
            f"the model is not that of version {manifest.rollback_version}",
        )
        _require(
            manifest.updates == [] and record.optimizer_digest is None,
            "a rollback has updates or optimizer state",
        )
        return VerificationResult(
            record.version, 0, not record.is_lost, manifest.rollback_version, record.is_lost
        )

    _verify_secure_record(manifest, parent)
    arithmetic = select_arithmetic(manifest.config)
    plan = _verify_weights(arithmetic, manifest, parent_manifest)
    if parent.model_digest in blobs:
        base, roles = arithmetic.decode_model(manifest.config, blobs[parent.model_digest])
        _require(
            plan == arithmetic.add_tensor_rules(plan, manifest.config, base, roles),
            "the plan's tensor scales or frozen tensors do not follow from the parent's model",
        )
    if record.sum_digest is None:
        raise VerificationError("the manifest names no sum")
    inputs = {
        record.sum_digest,
        parent.model_digest,
        parent.optimizer_digest,
        parent.privacy_digest,
    }
    is_rederived = inputs <= {*blobs, None}
    if is_rederived:
        stored = decode_tensors(blobs[record.sum_digest])
        unmasking = None
        if secure := manifest.secure:
            mask_sums = MaskSums(*(stored[name] for name in MASK_TENSOR_NAMES))
            unmasking = Unmasking(
                secure.descriptor,
                secure.header_digest,
                secure.signatures,
                mask_sums,
                secure.noise or None,
            )
        publication = arithmetic.derive_version(
            parent,
            blobs,
            round_id=record.round_id,
            config=manifest.config,
            plan=plan,
            total=stored[SUM_TENSOR_NAME],
            entries=manifest.updates,
            evaluation=manifest.evaluation,
            noise_key=stored[NOISE_KEY_TENSOR_NAME].tobytes() if parent.privacy else b"",
            unmasking=unmasking,
        )
        derived = publication.record
        _require(
            not secure
            or secure == decode_manifest(publication.blobs[derived.manifest_digest]).secure,
            "the manifest's statistics differ from those of the unmasked sum",
        )
        _require(
            (derived.model_digest, derived.optimizer_digest, derived.privacy_digest)
            == (record.model_digest, record.optimizer_digest, record.privacy_digest),
            "the model or optimizer state differs from the one derived from the parent and the sum",
        )
    return VerificationResult(record.version, len(manifest.updates), is_rederived)


def _verify_account(manifest: Manifest, parent: Manifest, is_restore: bool) -> None:
    if reason := rules.find_forbidden_change(parent.config, manifest.config):
        raise VerificationError(reason)
    config, account = manifest.config.privacy, manifest.privacy
    if config is None:
        return
    if account is None or parent.privacy is None:
        raise VerificationError("the manifest has no privacy account")
    if manifest.is_lost or (is_restore and account != parent.privacy):
        expected = accounting.close_account(config, parent.privacy)
    elif manifest.rollback_version is not None:
        expected = parent.privacy
    else:
        noise = (manifest.secure.noise or None) if manifest.secure else None
        expected = mechanism.charge_sum(manifest.config, parent.privacy, noise)
    _require(
        account.noise_multiplier == expected.noise_multiplier
        and account.evaluation_multiplier == expected.evaluation_multiplier
        and account.has_unlisted_sum == expected.has_unlisted_sum
        and account.spent_round_count == expected.spent_round_count
        and (manifest.plan is not None or account.state_digest == expected.state_digest)
        # Another release of the accounting library may differ in the last digits.
        and math.isclose(account.spent_epsilon, expected.spent_epsilon, rel_tol=1e-6)
        and account.spent_epsilon <= config.epsilon,
        "the privacy account does not follow from the parent's, or exceeds the budget",
    )


def _verify_secure_record(manifest: Manifest, parent: VersionRecord) -> None:
    config, plan, secure = manifest.config, manifest.plan, manifest.secure
    _require(
        bool(secure) == (config.secure_aggregation is not None),
        "the manifest's endorsements do not match its secure_aggregation setting",
    )
    # `_verify_weights` refuses a missing or a plain plan.
    if not (secure and plan and plan.secure):
        return
    attempt = Attempt(manifest.job_id, manifest.round_id, parent.version, parent.model_digest)
    check_endorsements(attempt, manifest.updates, secure)
    tail_count = 0 if secure.noise else len(manifest.updates)
    _require(
        len(secure.tail) == count_tail_words(len(config.metrics))
        and is_tail_possible(split_tail(secure.tail, config.metrics), tail_count)
        and manifest.evaluation == summarize_masked_metrics(config, plan, secure),
        "the metrics do not follow from the unmasked statistics",
    )


def _verify_weights(arithmetic: Arithmetic, manifest: Manifest, parent: Manifest) -> RoundPlan:
    config, plan, updates = manifest.config, manifest.plan, manifest.updates
    if plan is None:
        raise VerificationError("the manifest has no plan")
    pseudonyms = [e.pseudonym for e in updates] + [e.pseudonym for e in manifest.outliers]
    _require(len(set(pseudonyms)) == len(pseudonyms), "a device is repeated")
    _require(
        len(updates) >= config.quorum,
        f"{len(updates)} updates are listed; the quorum is {config.quorum}",
    )
    invited_counts = Counter(plan.cell_counts)
    _require(
        invited_counts.total() <= config.invitation_limit, "invitations exceed max_cohort_size"
    )
    _require(
        Counter((entry.stratum, entry.device_class) for entry in updates) <= invited_counts,
        "a stratum or one of its device classes has more updates than invitations",
    )
    # The abandoned attempt that caused a relaxation has no manifest.
    relaxation: Relaxation = "limits" if plan.is_normalized else "none"
    relaxation = plan.outlier_rule.relaxation if plan.outlier_rule else relaxation
    expected_plan = arithmetic.derive_plan(
        config, parent.learning_state, invited_counts, relaxation, *arithmetic.get_plan_inputs(plan)
    )
    # It follows from the devices' reports, which no manifest has.
    expected_plan = structs.replace(expected_plan, publishes_average=plan.publishes_average)
    _require(
        arithmetic.remove_tensor_rules(plan, config)
        == arithmetic.remove_tensor_rules(expected_plan, config),
        "the plan does not follow from the parent's learning state",
    )
    max_direction_class = len(plan.directions.bounds) if plan.directions else 0
    for entry in updates:
        _require(
            0 <= entry.direction_class <= max_direction_class,
            f"update {entry.pseudonym} has direction_class {entry.direction_class}; "
            f"expected 0 to {max_direction_class}",
        )
        weight = arithmetic.compute_weight(
            config,
            plan,
            entry.stratum,
            entry.example_count,
            entry.arrival_seconds,
            entry.device_class,
            entry.direction_class,
        )
        scale = 0.0 if plan.secure else clipping.compute_scale(plan, entry.norm)
        _require(
            entry.weight == weight > 0 and entry.scale == scale,
            f"the weight or scale of update {entry.pseudonym} does not follow from the plan",
        )
        _require(
            entry.sample_norm / clipping.get_max_amplification(config) <= entry.norm
            and (config.row_fraction_limit < 1 or not entry.sample_norm),
            f"the sampled rows of update {entry.pseudonym} exceed the job's limit",
        )
        cause = find_outlier_cause(plan.outlier_rule, entry)
        _require(cause is None, f"update {entry.pseudonym} is counted, but is an outlier ({cause})")
    # In a secure round, a device gives the verdict and sends no measurement.
    for outlier in [] if plan.secure else manifest.outliers:
        _require(
            outlier.cause == find_outlier_cause(plan.outlier_rule, outlier),
            f"the rejection of update {outlier.pseudonym} does not follow from the plan",
        )
    _require(
        manifest.learning_state
        == arithmetic.advance_learning_state(
            config,
            parent.learning_state,
            plan,
            updates,
            manifest.evaluation,
            manifest.outliers,
            manifest.sketch_sums,
            manifest.secure,
        ),
        "the learning state does not follow from the parent's and the listed updates",
    )
    return plan


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)
