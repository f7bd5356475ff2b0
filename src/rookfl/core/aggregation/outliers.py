"""The rule that rejects the updates of faulty devices (docs/outliers.md, journal/outliers.md).

A verdict depends only on the update, the base model and the round's plan. It is therefore the same
for every arrival order and shard count, and at every owner of the shard.
"""

import math
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation import kernels
from rookfl.core.aggregation.clipping import (
    MIN_GROUP_SHARE,
    MIN_WEIGHTS_NORM_RATIO,
    compute_quantiles,
    select_unchanged_updates,
)
from rookfl.core.aggregation.delta_parts import has_separate_controls
from rookfl.core.aggregation.sampled_rows import Delta
from rookfl.core.aggregation.tensor_scales import expand_tensor_scales, get_sum_schema
from rookfl.core.config import JobConfig
from rookfl.core.outlier_verdicts import (
    Measurement,
    can_contain_base,
    compute_density,
    find_outlier_cause,
    is_distinctive,
)
from rookfl.core.records.manifest import Manifest, NormBounds, RoundPlan, UpdateEntry
from rookfl.core.records.outliers import (
    POOLED_APP_VERSION,
    OutlierCount,
    OutlierEntry,
    OutlierLimits,
    OutlierRule,
    Relaxation,
    sum_outlier_counts,
)
from rookfl.core.records.rounds import Round
from rookfl.core.records.secure import UNDECODABLE_SUM_REASON
from rookfl.core.tensor_roles import ROLE_SETTINGS, decode_model, select_tensors
from rookfl.tensors import FloatVector, Tensors, compute_digest, decode_tensors, get_schema

# With fewer devices, quartiles do not tell an outlier from an honest minority.
_MIN_INVITED_COUNT = 20
# The least limit of a norm over the previous round's third quartile (journal/large-lstm.md).
_MIN_NORM_RATIO = 50.0
# Gaussian noise has a density of 0.80, and uniform noise of 0.87.
_MIN_NOISE_DENSITY = 0.65
_MIN_DENSITY_MARGIN = 0.15
_DENSITY_SPREAD_FACTOR = 1.5
# A model that started near zero can equal an honest delta only while it is the sum of few steps.
EARLY_STEP_COUNT = 16
# With fewer updates that differ from such a model, those that equal it count as honest.
_MIN_DELTA_FRACTION = 0.1
# Of the rejections. A change of the model also affects the app versions that set the limits.
_MIN_NEW_BUILD_SHARE = 0.95
# Few updates of a mildly broken build are rejected, but the rest are far above the third quartile.
_MIN_PARTLY_REJECTED_SHARE = 0.02
_MAX_UNCHANGED_SHARE = 2 / 3
# A larger group would set the third quartile, so `NormBounds.min_norm_limit` does not excuse it.
_MAX_MINORITY_SHARE = 0.25
_TRAINING_DIGEST_LENGTH = 16


class BaseVector(NamedTuple):
    """The base model in the layout of a delta, with the plan's tensor scales."""

    values: FloatVector
    norm: float


def create_base_vector(plan: RoundPlan, model: Tensors) -> BaseVector | None:
    """Return None if `plan` needs none, or if an honest delta could equal `model` by chance."""
    schema = get_sum_schema(plan, get_schema(model))
    if plan.outlier_rule is None or not schema:
        return None
    values = np.concatenate([model[name].ravel() for name in schema], dtype=np.float32)
    if plan.tensor_scales:
        values *= expand_tensor_scales(plan.tensor_scales, schema)
    if plan.control_span:
        values[slice(*plan.control_span)] = 0
    if not is_distinctive(values):
        return None
    return BaseVector(values, kernels.compute_norm(kernels.wrap_vector(values)))


def measure_update(
    delta: Delta, base: BaseVector | None, max_amplification: float = 1.0, omitted_count: int = 0
) -> Measurement:
    """`UpdateEntry` defines the measurements. The norm of a non-finite delta is not finite."""
    l1_norm, norm, estimated_norm = delta.compute_norms()
    sample_norm = 0.0
    if estimated_norm is not None and math.isfinite(norm):
        # A device declares its probabilities, so they alone must not decide how it is clipped.
        sample_norm, norm = norm, max(estimated_norm, norm / max_amplification)
    density = compute_density(l1_norm, norm, delta.dense.size - omitted_count)
    base_projection = None
    if base and can_contain_base(norm, base.norm):
        base_projection = round(delta.compute_dot_product(base.values) / base.norm**2, 3)
    return Measurement(norm, density, base_projection, sample_norm)


def create_outlier_rule(
    config: JobConfig, limits: OutlierLimits | None, invited_count: int, relaxation: Relaxation
) -> OutlierRule | None:
    if not config.reject_outliers:
        return None
    rule = OutlierRule(relaxation, None, False, limits.min_weights_norm if limits else 0.0)
    if invited_count < _MIN_INVITED_COUNT:
        return rule
    if relaxation == "none" and limits and limits.training_digest == digest_training(config):
        return structs.replace(rule, limits=limits)
    return structs.replace(rule, is_normalized=config.adaptive_clipping)


def select_reference_updates(
    config: JobConfig,
    previous_limits: OutlierLimits | None,
    entries: Collection[UpdateEntry],
    outliers: Collection[OutlierEntry],
    bounds: NormBounds | UnsetType,
) -> tuple[Collection[UpdateEntry], Collection[OutlierEntry]]:
    """Return the updates from which the next round's limits and clip norm are computed.

    If many devices exceed `previous_limits` while many others are unchanged, the model is not the
    cause, so only the unchanged ones count.
    """
    limits = previous_limits
    if not (limits and entries):
        return entries, outliers
    if limits.training_digest != digest_training(config):
        return entries, outliers
    large_count = sum(entry.norm > limits.max_norm for entry in entries)
    is_minority = large_count < _MAX_MINORITY_SHARE * len(entries)
    applied_limits = raise_norm_limit(limits, bounds) if is_minority else limits
    rule = OutlierRule("none", applied_limits, False, limits.min_weights_norm)
    accepted = [entry for entry in entries if not find_outlier_cause(rule, entry)]
    unchanged = select_unchanged_updates(rule, accepted)
    upload_count = len(entries) + sum(entry.cause != "weights" for entry in outliers)
    rejected_share = 1 - len(accepted) / upload_count
    unchanged_share = len(unchanged) / upload_count
    is_split = rejected_share >= MIN_GROUP_SHARE or (
        rejected_share >= _MIN_PARTLY_REJECTED_SHARE and unchanged_share <= _MAX_UNCHANGED_SHARE
    )
    return (
        (unchanged, ()) if is_split and unchanged_share >= MIN_GROUP_SHARE else (entries, outliers)
    )


def compute_outlier_limits(
    config: JobConfig,
    rule: OutlierRule | None,
    entries: Collection[UpdateEntry],
    outliers: Collection[OutlierEntry],
    min_norm_ratio: float = _MIN_NORM_RATIO,
) -> OutlierLimits | None:
    """Return None if the round does not show what an ordinary update is."""
    # In a private job, limits would let one device's data decide whether another device counts.
    if config.privacy or not config.reject_outliers:
        return None
    nonzero = [entry for entry in entries if entry.norm > 0]
    if rule and rule.relaxation == "all":
        # Otherwise the norm of uploaded weights becomes ordinary, and they pass from then on.
        strict_rule = structs.replace(rule, relaxation="limits")
        deltas = [entry for entry in nonzero if not find_outlier_cause(strict_rule, entry)]
        nonzero = deltas if len(deltas) >= _MIN_DELTA_FRACTION * len(nonzero) else nonzero
    # A minority that still fills the quorum must not exclude the majority for good.
    if len(nonzero) <= sum(entry.cause != "weights" for entry in outliers):
        return None
    norms = [entry.norm for entry in nonzero]
    low_density, high_density = compute_quantiles([e.density for e in nonzero], 0.25, 0.75)
    density_margin = max(_MIN_DENSITY_MARGIN, _DENSITY_SPREAD_FACTOR * (high_density - low_density))
    return OutlierLimits(
        max_norm=compute_norm_limit(norms, min_norm_ratio),
        max_density=max(_MIN_NOISE_DENSITY, high_density + density_margin),
        min_weights_norm=MIN_WEIGHTS_NORM_RATIO * compute_quantiles(norms, 0.75)[0],
        training_digest=digest_training(config),
        app_versions=list_app_versions(nonzero),
    )


def compute_norm_limit(norms: Collection[float], min_ratio: float) -> float:
    """`norms` are positive."""
    low_norm, high_norm = compute_quantiles(norms, 0.25, 0.75)
    spread = high_norm / low_norm
    # Unlike `**`, a product has the same bits on every machine.
    return high_norm * max(min_ratio, spread * spread * spread)


def raise_norm_limit(
    limits: OutlierLimits | None, bounds: NormBounds | UnsetType
) -> OutlierLimits | None:
    """Return the limits that a round applies."""
    if not (limits and bounds):
        return limits
    return structs.replace(limits, max_norm=max(limits.max_norm, bounds.min_norm_limit))


def find_exceeded_limit(
    limits: OutlierLimits | None,
    entries: Collection[UpdateEntry],
    outliers: Collection[OutlierEntry],
) -> float | None:
    """Return `limits.max_norm` if more uploads exceed it than an honest minority would.

    At the optimum, a minority with `_MIN_NORM_RATIO` times the others' norm is at most 2%.
    """
    if limits is None:
        return None
    count = sum(entry.norm > limits.max_norm for entry in entries)
    count += sum(entry.cause == "norm" for entry in outliers)
    return limits.max_norm if count * _MIN_NORM_RATIO >= len(entries) + len(outliers) else None


def list_app_versions(entries: Collection[UpdateEntry]) -> tuple[str, ...]:
    """Return the app versions that each have at least `MIN_GROUP_SHARE` of `entries`."""
    counts = Counter(entry.app_version for entry in entries)
    return tuple(sorted(key for key in counts if counts[key] >= MIN_GROUP_SHARE * len(entries)))


def choose_relaxation(config: JobConfig, latest: Manifest, previous: Round | None) -> Relaxation:
    """Return the relaxation of the attempt after `previous`, so that no honest fleet is refused."""
    if previous is None or previous.round_id == latest.round_id:
        return "none"
    if (previous.abandon_reason or "").startswith(UNDECODABLE_SUM_REASON):
        return "limits"
    counts, missing_count = previous.outlier_counts, config.quorum - previous.update_count
    if not 0 < missing_count <= sum_outlier_counts(counts):
        return "none"
    limits = latest.learning_state.outlier_limits
    limit_counts = [item for item in counts if item.cause != "weights"]
    if missing_count <= sum_outlier_counts(limit_counts):
        return "none" if _is_new_build(limits, limit_counts) else "limits"
    has_same_training = limits and limits.training_digest == digest_training(config)
    is_new_build = has_same_training and _is_new_build(limits, counts)
    return "all" if get_early_age(latest) and not is_new_build else "none"


def get_early_age(manifest: Manifest) -> int | None:
    """Return the model's age if an honest delta can still equal the model."""
    age = _get_model_age(manifest)
    return age if age and age < EARLY_STEP_COUNT else None


def advance_model_age(
    parent: Manifest, plan: RoundPlan, base: Tensors, model: Tensors
) -> int | None:
    """Return `Manifest.model_age` for the step from `base` to `model`."""
    if (age := _get_model_age(parent)) != 0:
        return age and age + 1
    before, after = create_base_vector(plan, base), create_base_vector(plan, model)
    if before is None or after is None:
        return 1
    step_norm = kernels.compute_norm(kernels.wrap_vector(after.values - before.values))
    return 1 if before.norm <= EARLY_STEP_COUNT * step_norm else None


def restore_model_age(parent: Manifest, model_age: int | UnsetType | None) -> int | None:
    """Return `Manifest.model_age` for a rollback: `model_age` if it is set, or the parent's."""
    return _get_model_age(parent) if model_age is UNSET else model_age


def is_start_near_zero(
    config: JobConfig, initial_model: bytes, model: bytes, step_count: int
) -> bool:
    """Apply the test of `advance_model_age` to the mean of the steps between the two models."""
    (before, roles), after = decode_model(config, initial_model), decode_tensors(model)
    names = select_tensors(roles, "trained")
    norm = math.hypot(*(np.linalg.norm(before[name].astype(np.float64)) for name in names))
    distance = math.hypot(
        *(np.linalg.norm(after[name].astype(np.float64) - before[name]) for name in names)
    )
    return norm * step_count <= EARLY_STEP_COUNT * distance


def _is_new_build(limits: OutlierLimits | None, counts: Collection[OutlierCount]) -> bool:
    """Return whether the rejections are of other app versions than those that set `limits`."""
    if not (limits and limits.app_versions):
        return False
    known_versions = {*limits.app_versions, POOLED_APP_VERSION}
    new_count = sum_outlier_counts(c for c in counts if c.app_version not in known_versions)
    return new_count >= _MIN_NEW_BUILD_SHARE * sum_outlier_counts(counts)


def _get_model_age(manifest: Manifest) -> int | None:
    if manifest.model_age is not UNSET:
        return manifest.model_age
    return manifest.version if manifest.rollback_version is None else manifest.rollback_version


def digest_training(config: JobConfig) -> str:
    settings = [getattr(config, key) for key in ("training", *ROLE_SETTINGS)]
    if has_separate_controls(config):
        # Limits that include the controls do not apply to measurements without them.
        settings.append("separate_controls")
    content = msgspec.json.encode(settings, order="deterministic")
    return compute_digest(content)[:_TRAINING_DIGEST_LENGTH]
