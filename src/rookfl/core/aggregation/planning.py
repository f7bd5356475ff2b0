"""A round's plan, the weight of each update, and the state that the next plan starts from.

Only exactly rounded operations are used, so every machine derives the same plan from a manifest.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation.clipping import compute_next_clip_norm
from rookfl.core.aggregation.convergence import advance_convergence
from rookfl.core.aggregation.delta_parts import advance_control_clip_norm, plan_control_clip_norm
from rookfl.core.aggregation.norm_bounds import advance_norm_bounds, rescale_norm_bounds
from rookfl.core.aggregation.outliers import (
    compute_outlier_limits,
    create_outlier_rule,
    find_exceeded_limit,
    list_app_versions,
    raise_norm_limit,
    select_reference_updates,
)
from rookfl.core.aggregation.secure_scales import (
    advance_encoding,
    compute_max_clip_norm,
    plan_encoding,
)
from rookfl.core.aggregation.secure_statistics import list_measured_updates
from rookfl.core.aggregation.tensor_scales import add_tensor_rules
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member
from rookfl.core.privacy.plan import bound_plan, choose_weight_cap
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.directions import SketchSums
from rookfl.core.records.evaluation import Evaluation
from rookfl.core.records.manifest import LearningState, RoundPlan, StratumPlan, UpdateEntry
from rookfl.core.records.outliers import OutlierEntry, Relaxation
from rookfl.core.records.secure import SecureRecord
from rookfl.core.settings.optimizer import AdaptiveConfig, WhitenedConfig
from rookfl.core.tensor_roles import resolve_roles
from rookfl.core.weighting import direction_classes, round_weights
from rookfl.core.weighting.device_classes import OLD_CLIENT_CLASS, classify_members, classify_update
from rookfl.core.weighting.measured_weights import Cell
from rookfl.tensors import Tensors


def create_learning_state(config: JobConfig, initial_model: Tensors) -> LearningState:
    plan, roles = RoundPlan(config.clip_norm, 1.0, {}), resolve_roles(config, initial_model, {})
    scales = add_tensor_rules(plan, config, initial_model, roles).tensor_scales
    return LearningState(config.clip_norm, tensor_scales=scales)


_MIN_COPY_SHARE = 0.75


def plan_round(
    config: JobConfig,
    state: LearningState,
    members: Sequence[Member],
    budget: RoundBudget | None = None,
    relaxation: Relaxation = "none",
) -> tuple[RoundPlan, list[int]]:
    """Return the plan and each member's device class."""
    device_classes = classify_members(config, members, budget)
    cell_counts = count_cells(members, device_classes)
    plan = derive_plan(config, state, cell_counts, relaxation, bool(budget and budget.is_short))
    return add_averaging(plan, config, members, budget), device_classes


def add_averaging(
    plan: RoundPlan, config: JobConfig, members: Sequence[Member], budget: RoundBudget | None
) -> RoundPlan:
    """Publish the average only if most devices will train coarse copies, which look ahead of it."""
    is_adaptive = isinstance(config.optimizer, AdaptiveConfig | WhitenedConfig)
    if not (is_adaptive and budget and budget.copy_spacing):
        return plan
    is_common = sum(item.can_prefetch for item in members) >= _MIN_COPY_SHARE * len(members)
    return structs.replace(plan, publishes_average=is_common or UNSET)


def count_cells(members: Sequence[Member], device_classes: Sequence[int]) -> Counter[Cell]:
    return Counter(zip((member.stratum for member in members), device_classes, strict=True))


def create_plan(
    config: JobConfig,
    state: LearningState,
    invited_counts: Mapping[str, int],
    relaxation: Relaxation = "none",
) -> RoundPlan:
    """Return the plan of a cohort that sends no reports. `invited_counts` is by stratum."""
    cell_counts = {(name, OLD_CLIENT_CLASS): count for name, count in invited_counts.items()}
    return derive_plan(config, state, cell_counts, relaxation)


def derive_plan(
    config: JobConfig,
    state: LearningState,
    cell_counts: Mapping[Cell, int],
    relaxation: Relaxation,
    is_short: bool = False,
) -> RoundPlan:
    """Fix a round's clip norm, fixed-point scale, outlier rule and weights."""
    plan = create_unweighted_plan(config, state, cell_counts, relaxation)
    plan = structs.replace(plan, is_short=is_short)
    plan = round_weights.add_weights(config, state, plan, cell_counts)
    if config.privacy:
        plan = bound_plan(plan, choose_weight_cap(plan))
    plan = _add_clip_margin(config, state, plan)
    return structs.replace(plan, secure=plan_encoding(config, state, plan))


def _add_clip_margin(config: JobConfig, state: LearningState, plan: RoundPlan) -> RoundPlan:
    """The clip norm of `plan` is still the typical norm."""
    if not (state.norm_bounds and config.adaptive_clipping) or plan.is_normalized:
        return plan
    max_clip_norm = min(config.clip_norm, compute_max_clip_norm(config, state, plan))
    clip_norm = min(max_clip_norm, plan.clip_norm + state.norm_bounds.clip_margin)
    return structs.replace(
        plan, clip_norm=clip_norm, unit_scale=_compute_unit_scale(config, clip_norm)
    )


def _compute_unit_scale(config: JobConfig, clip_norm: float) -> float:
    """Return a power of two with `clip_norm * unit_scale < 2**fixed_point_bits`."""
    return math.ldexp(1.0, config.fixed_point_bits - math.frexp(clip_norm)[1])


def create_unweighted_plan(
    config: JobConfig, state: LearningState, cell_counts: Mapping[Cell, int], relaxation: Relaxation
) -> RoundPlan:
    clip_norm = config.clip_norm
    if config.adaptive_clipping:
        clip_norm = min(clip_norm, state.clip_norm)
    limits = raise_norm_limit(state.outlier_limits, state.norm_bounds)
    rule = create_outlier_rule(config, limits, sum(cell_counts.values()), relaxation)
    strata = {name: StratumPlan(count, 1) for (name, _), count in sorted(cell_counts.items())}
    return RoundPlan(
        clip_norm,
        _compute_unit_scale(config, clip_norm),
        strata,
        # A private job has no statistics or counters.
        tensor_scales={} if config.privacy else state.tensor_scales,
        outlier_rule=rule,
        control_clip_norm=plan_control_clip_norm(config, state),
    )


def compute_weight(
    config: JobConfig,
    plan: RoundPlan,
    stratum: str,
    example_count: int,
    arrival_seconds: float = 0.0,
    device_class: int = OLD_CLIENT_CLASS,
    direction_class: int | None = None,
) -> int:
    """Without a `direction_class`, the result is the weight of the update's metrics."""
    weight = plan.strata[stratum].get_classes()[device_class].correction_weight
    if plan.directions and direction_class is not None:
        weight = direction_classes.apply_factor(plan.directions, weight, stratum, direction_class)
    return weight * min(example_count, config.max_example_count)


def estimate_work(config: JobConfig, example_count: int, device_class: int) -> tuple[int, int]:
    """Return the `step_count` and `text_class` of an update that declares `example_count`."""
    return classify_update(config, example_count, device_class)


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
    measured = list_measured_updates(config, entries, secure)
    state = structs.replace(
        advance_norm_limits(config, state, plan, entries, measured, outliers, bool(secure)),
        secure=advance_encoding(config, plan, measured),
        convergence=advance_convergence(config, state.convergence, evaluation or {}),
    )
    return round_weights.advance_weights(config, state, plan, [*entries], sketch_sums)


def advance_norm_limits(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Collection[UpdateEntry],
    measured: Collection[UpdateEntry],
    outliers: Collection[OutlierEntry],
    are_norms_anonymous: bool,
) -> LearningState:
    """Return `state` with the next clip norms and outlier limits."""
    references, rejected = select_reference_updates(
        config, state.outlier_limits, measured, outliers, state.norm_bounds
    )
    limits = compute_outlier_limits(config, plan.outlier_rule, references, rejected)
    if limits and are_norms_anonymous:
        # If some norms have changed, any new app version may be the cause.
        previous = state.outlier_limits if len(references) < len(measured) else None
        app_versions = previous.app_versions if previous else list_app_versions(entries)
        limits = structs.replace(limits, app_versions=app_versions)
    state = structs.replace(
        state,
        clip_norm=compute_next_clip_norm(plan, references),
        control_clip_norm=advance_control_clip_norm(plan, references),
        outlier_limits=limits,
        norm_bounds=rescale_norm_bounds(state, limits),
    )
    if config.privacy:
        return state
    limit = find_exceeded_limit(raise_norm_limit(limits, state.norm_bounds), measured, outliers)
    return structs.replace(state, norm_bounds=advance_norm_bounds(state, references, limit))
