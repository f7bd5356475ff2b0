"""The plans, weights and learning states of formats 2 to 5."""

from collections.abc import Collection, Mapping

from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation.clipping import compute_next_clip_norm
from rookfl.core.aggregation.convergence import advance_convergence
from rookfl.core.aggregation.metric_weights import plan_metric_factors
from rookfl.core.aggregation.outliers import compute_outlier_limits
from rookfl.core.aggregation.planning import advance_norm_limits, create_unweighted_plan
from rookfl.core.aggregation.secure_statistics import list_measured_updates
from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_initial_rules, get_rules
from rookfl.core.legacy.secure_scales import (
    advance_encoding,
    derive_retry_norm,
    limit_expected_norms,
    limit_fixed_clip_norm,
    plan_encoding,
    raise_retry_clip_norm,
)
from rookfl.core.legacy.weighting import format_2, format_3, format_4
from rookfl.core.privacy.plan import bound_plan, list_invited_weights
from rookfl.core.records.directions import SketchSums
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.core.records.outliers import OutlierEntry, Relaxation
from rookfl.core.records.secure import SecureRecord
from rookfl.core.secure.encoding import MAX_EXACT_WEIGHT
from rookfl.core.weighting import direction_classes
from rookfl.core.weighting.device_classes import OLD_CLIENT_CLASS
from rookfl.core.weighting.measured_weights import Cell

_FORMAT_3_NORM_RATIO = 20.0


def derive_plan(
    config: JobConfig,
    state: LearningState,
    cell_counts: Mapping[Cell, int],
    relaxation: Relaxation,
    supports_masked_exact: bool = True,
    retry_norm: float | UnsetType = UNSET,
) -> RoundPlan:
    """Fix a round's clip norm, fixed-point scale, outlier rule and weights."""
    config = _omit_controls(config)
    if retry_norm:
        state = limit_expected_norms(config, state, retry_norm)
    plan = create_unweighted_plan(config, state, cell_counts, relaxation)
    match get_rules(config).weighting:
        case "reports":
            plan = format_4.add_weights(config, state, plan, cell_counts)
        case "arrival_times":
            plan = format_3.complete_plan(config, state, plan)
        case "strata":
            plan = format_2.complete_plan(config, state, plan)
    if config.privacy:
        # A private job of release 0.2.0 has stored other factors, which its plans do not use.
        scales = {name: scale for name, scale in state.tensor_scales.items() if scale == 0}
        plan = structs.replace(plan, tensor_scales=scales)
        weights, quantile = list_invited_weights(plan), get_rules(config).private_weight_quantile
        plan = bound_plan(plan, weights[int(quantile * len(weights))])
    plan = structs.replace(plan, secure=plan_encoding(config, state.secure, plan, relaxation))
    plan = structs.replace(plan, clip_norm=limit_fixed_clip_norm(config, state, plan))
    secure = plan_encoding(config, state.secure, plan, relaxation)
    if secure:
        retry_norm = retry_norm or derive_retry_norm(config, state, plan.clip_norm)
        secure = structs.replace(secure, retry_norm=retry_norm)
    if secure and supports_masked_exact and get_rules(config).has_exact_sums:
        is_upgraded = not get_initial_rules(config).has_exact_sums
        secure = structs.replace(
            secure,
            max_summed_norm=config.clip_norm if secure.is_normalized else UNSET,
            metric_factors=plan_metric_factors(config, state, plan),
            allows_exact=(is_upgraded and config.max_weight <= MAX_EXACT_WEIGHT) or UNSET,
        )
    plan = structs.replace(plan, secure=secure)
    return structs.replace(plan, clip_norm=raise_retry_clip_norm(config, plan))


def compute_weight(
    config: JobConfig,
    plan: RoundPlan,
    stratum: str,
    example_count: int,
    arrival_seconds: float = 0.0,
    device_class: int = OLD_CLIENT_CLASS,
    direction_class: int | None = None,
) -> int:
    """Only a plan of format 3 depends on `arrival_seconds`.

    Without a `direction_class`, the result is the weight of the update's metrics.
    """
    if classes := plan.strata[stratum].classes:
        correction_weight = classes[device_class].correction_weight
    else:
        correction_weight = format_3.compute_correction_weight(plan, stratum, arrival_seconds)
    if plan.directions and direction_class is not None:
        correction_weight = direction_classes.apply_factor(
            plan.directions, correction_weight, stratum, direction_class
        )
    return correction_weight * min(example_count, config.max_example_count)


def advance_learning_state(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Collection[UpdateEntry],
    evaluation: Evaluation | None = None,
    outliers: Collection[OutlierEntry] = (),
    sketch_sums: SketchSums | UnsetType = UNSET,
    secure: SecureRecord | UnsetType = UNSET,
) -> LearningState:
    """Return `state` after a published round with `entries`."""
    config = _omit_controls(config)
    match get_rules(config).weighting:
        case "arrival_times":
            state = format_3.advance_state(state, plan, entries, evaluation or {})
        case "strata":
            state = format_2.advance_state(state, plan, entries)
    measured = list_measured_updates(config, entries, secure)
    if get_rules(config).isolates_changed_devices:
        is_anonymous = bool(secure) and get_rules(config).lists_secure_app_versions
        state = advance_norm_limits(config, state, plan, entries, measured, outliers, is_anonymous)
        state = structs.replace(state, norm_bounds=UNSET)
    else:
        limits = compute_outlier_limits(config, None, measured, outliers, _FORMAT_3_NORM_RATIO)
        limits = limits and structs.replace(limits, app_versions=())
        clip_norm = compute_next_clip_norm(plan, measured)
        state = structs.replace(state, clip_norm=clip_norm, outlier_limits=limits)
    state = structs.replace(state, secure=advance_encoding(config, plan, measured, secure))
    if get_rules(config).weighting == "reports":
        convergence = advance_convergence(config, state.convergence, evaluation or {})
        state = structs.replace(state, convergence=convergence)
        return format_4.advance_weights(config, state, plan, [*entries], sketch_sums)
    return structs.replace(state, directions=UNSET)


def _omit_controls(config: JobConfig) -> JobConfig:
    """Before format 5, controls were measured and clipped with the trained tensors."""
    is_unchanged = get_rules(config).separates_norms or config.secure_aggregation
    return config if is_unchanged else structs.replace(config, control_variates=False)
