"""The derivation of a version in formats 2 to 5."""

import math
from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec import UNSET, UnsetType, structs

from rookfl import tensors
from rookfl.core.aggregation.accumulator import is_checksum_valid
from rookfl.core.aggregation.clipping import compute_unit_scale
from rookfl.core.aggregation.delta_parts import (
    compute_control_scale,
    compute_trained_norm,
    estimate_trained_norm,
)
from rookfl.core.aggregation.exact_sums import has_unchecked_outlier, split_exact_sum
from rookfl.core.aggregation.outliers import advance_model_age
from rookfl.core.aggregation.secure_rounds import (
    Unmasking,
    check_endorsements,
)
from rookfl.core.aggregation.secure_statistics import (
    compute_norm_correction,
    get_metric_sums,
    list_measured_updates,
)
from rookfl.core.aggregation.tensor_scales import (
    expand_tensor_scales,
    get_sum_schema,
    list_exact_indices,
)
from rookfl.core.config import JobConfig
from rookfl.core.legacy.model_step import apply_mean_delta, load_optimizer_state
from rookfl.core.legacy.optimizers.untrained_start import (
    advance_untrained_start,
    restore_untrained_start,
)
from rookfl.core.legacy.planning import advance_learning_state
from rookfl.core.legacy.rules import get_rules
from rookfl.core.legacy.secure_sums import decode_sum, get_private_slice_count
from rookfl.core.legacy.tensor_roles import preserve_roles, resolve_roles
from rookfl.core.legacy.tensor_ties import find_tied_groups
from rookfl.core.masking.descriptor import Attempt, MaskingError
from rookfl.core.optimizer_interface import OptimizerError, ReleaseInfo, Vector
from rookfl.core.optimizers import dispatch
from rookfl.core.privacy import mechanism
from rookfl.core.records.directions import SketchSums
from rookfl.core.records.evaluation import Evaluation, count_invalid_values, summarize_metrics
from rookfl.core.records.manifest import (
    Manifest,
    RoundPlan,
    UpdateEntry,
    VersionRecord,
    decode_manifest,
)
from rookfl.core.records.outliers import OutlierEntry
from rookfl.core.records.secure import SecureRecord
from rookfl.core.versions.publication import (
    MASK_TENSOR_NAMES,
    NOISE_KEY_TENSOR_NAME,
    SUM_TENSOR_NAME,
    InvalidRoundError,
    Publication,
    RoundSummary,
    create_publication,
    encode_blob,
    expand_sum,
)
from rookfl.core.versions.random_tensors import (
    advance_random_tensors,
    get_initial_model_digest,
)
from rookfl.tensors import (
    IntVector,
    Metadata,
    Tensors,
    get_metadata,
)


def summarize_updates(
    config: JobConfig,
    parent_manifest: Manifest,
    plan: RoundPlan,
    entries: Iterable[UpdateEntry],
    outliers: Iterable[OutlierEntry],
    evaluation: Evaluation | None,
    sketch_sums: SketchSums | UnsetType = UNSET,
    secure: SecureRecord | UnsetType = UNSET,
) -> RoundSummary:
    updates = sorted(entries, key=lambda entry: entry.pseudonym)
    rejected = sorted(outliers, key=lambda entry: entry.pseudonym)
    state = parent_manifest.learning_state
    state = advance_learning_state(
        config, state, plan, updates, evaluation, rejected, sketch_sums, secure
    )
    return RoundSummary(parent_manifest, state)


def derive_version(
    parent: VersionRecord,
    parent_blobs: Mapping[str, bytes],
    *,
    round_id: int,
    config: JobConfig,
    plan: RoundPlan,
    total: IntVector,
    entries: Iterable[UpdateEntry],
    outliers: Iterable[OutlierEntry] = (),
    evaluation: Evaluation | None = None,
    invalid_metric_counts: Mapping[str, int] | None = None,
    sketch_sums: SketchSums | UnsetType = UNSET,
    noise_key: bytes = b"",
    unmasking: Unmasking | None = None,
    summary: RoundSummary | None = None,
) -> Publication:
    """Apply the weighted mean in `total` to `parent`, whose sum `parent_blobs` may omit.

    A private job needs `noise_key`. A `summary` of the same inputs only saves time.
    A secure job needs `unmasking`, and its metrics come from the sum.
    """
    updates = sorted(entries, key=lambda entry: entry.pseudonym)
    if len(updates) < config.quorum:
        raise InvalidRoundError(f"{len(updates)} updates arrived; the quorum is {config.quorum}")
    if not is_checksum_valid(total, updates):
        raise InvalidRoundError("the sum's checksum does not match the listed updates")

    rejected = sorted(outliers, key=lambda entry: entry.pseudonym)
    parent_manifest = (
        summary.parent_manifest
        if summary
        else decode_manifest(parent_blobs[parent.manifest_digest])
    )
    model = base = tensors.decode_tensors(parent_blobs[parent.model_digest])
    metadata: Metadata = get_metadata(parent_blobs[parent.model_digest])
    roles = resolve_roles(config, model, metadata)
    state = load_optimizer_state(config, parent_manifest, parent_blobs, model, roles)
    step_number = 1 if state is None else parent_manifest.optimizer_step_count + 1
    schema = get_sum_schema(plan, tensors.get_schema(model))

    sum_tensors: Tensors = {SUM_TENSOR_NAME: total}
    secure: SecureRecord | UnsetType = UNSET
    values: Vector | IntVector = total
    update_fraction, mean_norm = 1.0, 0.0
    norm_total = math.fsum(e.weight * compute_trained_norm(e) * e.scale for e in updates)
    if plan.secure:
        assert unmasking is not None
        attempt = Attempt(parent_manifest.job_id, round_id, parent.version, parent.model_digest)
        try:
            check_endorsements(attempt, updates, unmasking)
            values, norm_total, update_fraction, secure, exact_total, mean_norm = decode_sum(
                config, plan, model, total, updates, unmasking
            )
        except MaskingError as error:
            raise InvalidRoundError(str(error)) from error
        sum_tensors |= zip(MASK_TENSOR_NAMES, unmasking.mask_sums, strict=True)
        sums, summary = get_metric_sums(config, secure), None
        evaluation = summarize_metrics(config, sums)
        invalid_metric_counts = count_invalid_values(sums)
    elif plan.exact:
        values, exact_total = split_exact_sum(config, plan.exact, total)
    account, blobs, release_info = parent.privacy, {}, None
    optimizer_state = parent_blobs.get(parent.optimizer_digest or "")
    random_tensors: tuple[str, ...] | UnsetType = UNSET
    initial_model_digest: str | UnsetType = UNSET
    if get_rules(config).stores_random_tensors:
        random_tensors = advance_random_tensors(
            config, parent_manifest, parent_blobs[parent.model_digest], optimizer_state
        )
        initial_model_digest = get_initial_model_digest(config, parent_manifest)
    if account is None:
        weights = [entry.weight for entry in updates]
        measured = list_measured_updates(config, updates, secure)
        divisor = sum(weights) * _compute_unit_scale(config, plan, measured)
        if mean_norm:
            divisor /= compute_norm_correction(config, plan, weights, measured, mean_norm)
        mean_delta, norm = values / divisor, norm_total / divisor
        if plan.control_span:
            span = slice(*plan.control_span)
            mean_delta[span] = values[span] / (sum(weights) * compute_control_scale(config, plan))
        if plan.exact:
            is_omitted = has_unchecked_outlier(config, plan, measured)
            exact_mean = 0 if is_omitted else exact_total / sum(weights) * plan.exact.clip_norm
            mean_delta[list_exact_indices(plan.exact)] = exact_mean
        if plan.tensor_scales:
            mean_delta /= expand_tensor_scales(plan.tensor_scales, schema)
        if secure and get_rules(config).separates_norms:
            norm = estimate_trained_norm(norm, plan, schema, base, mean_delta)
        count = dispatch.compute_effective_update_count(weights)
        count = max(min(1.0, count), update_fraction * count)
    else:
        total = np.rint(values).astype(np.int64) if secure else total
        # The noise that rounds share covers frozen tensors too, so that roles can change.
        total = expand_sum(total, schema, tensors.get_schema(model))
        schema = tensors.get_schema(model)
        content = parent_blobs[account.state_digest] if account.state_digest else None
        try:
            release = mechanism.release_sum(
                config,
                account,
                mechanism.decode_state(content),
                plan=plan,
                total=total,
                entries=updates,
                noise_key=noise_key,
                slice_count=get_private_slice_count(config, plan),
            )
        except mechanism.PrivacyViolationError as error:
            raise InvalidRoundError(str(error)) from error
        mean_delta, count = release.mean_delta, release.effective_update_count
        # The norms of the updates have no noise.
        account, blobs, norm = release.account, release.blobs, plan.clip_norm
        is_initial = 0 in (parent.version, parent_manifest.rollback_version)
        release_info = ReleaseInfo(
            release.noise_deviation,
            account.spent_round_count,
            is_initial,
            None if random_tensors is UNSET else random_tensors,
        )
        sum_tensors[NOISE_KEY_TENSOR_NAME] = np.frombuffer(noise_key, np.uint8)
    # Encoding and hashing the blobs take as long as the optimizer, so they overlap it.
    with ThreadPoolExecutor(1) as executor:
        sum_blob = executor.submit(encode_blob, sum_tensors)
        try:
            model, state = apply_mean_delta(
                config,
                model,
                roles,
                restore_untrained_start(
                    config, parent_manifest, parent_blobs[parent.model_digest], state or {}
                ),
                mean_delta,
                schema,
                step_number,
                count,
                norm,
                evaluation,
                release_info,
                tied_groups=find_tied_groups(config, model, metadata, roles),
            )
        except OptimizerError as error:
            raise InvalidRoundError(str(error)) from error
        state_blob = executor.submit(encode_blob, state)
        metadata = preserve_roles(config, model, metadata, roles)
        encoded = [encode_blob(model, metadata), sum_blob.result(), state_blob.result()]
    model_digest, sum_digest, optimizer_digest = (digest for digest, _ in encoded)
    summary = summary or summarize_updates(
        config, parent_manifest, plan, updates, rejected, evaluation, sketch_sums, secure
    )
    manifest = Manifest(
        job_id=parent_manifest.job_id,
        version=parent.version + 1,
        round_id=round_id,
        parent_manifest_digest=parent.manifest_digest,
        model_digest=model_digest,
        sum_digest=sum_digest,
        optimizer_digest=optimizer_digest,
        config=config,
        plan=plan,
        learning_state=summary.learning_state,
        optimizer_step_count=step_number,
        model_age=advance_model_age(parent_manifest, plan, base, model)
        if get_rules(config).tracks_model_age
        else UNSET,
        starts_untrained=advance_untrained_start(
            config, parent_manifest, parent_blobs[parent.model_digest], state
        ),
        random_tensors=random_tensors,
        initial_model_digest=initial_model_digest,
        privacy=account,
        evaluation=evaluation or {},
        invalid_metric_counts=dict(invalid_metric_counts or {}),
        sketch_sums=sketch_sums,
        secure=secure,
        updates=updates,
        outliers=rejected,
    )
    return create_publication(manifest, blobs | dict(encoded))


def _compute_unit_scale(
    config: JobConfig, plan: RoundPlan, entries: Collection[UpdateEntry]
) -> float:
    if plan.outlier_rule and not get_rules(config).isolates_changed_devices:
        rule = structs.replace(plan.outlier_rule, relaxation="none")
        plan = structs.replace(plan, outlier_rule=rule)
    return compute_unit_scale(config, plan, entries)
